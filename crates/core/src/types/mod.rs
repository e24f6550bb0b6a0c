//! The values that every layer uses: ids, tasks, values and failures. They are plain data.

mod accounts;
mod actor;
mod failure;
mod ids;
mod node_list;
mod node_map;
mod platform;
mod stream;
mod task;
mod value;
mod worker;

pub use accounts::*;
pub use actor::*;
pub use failure::*;
pub use ids::*;
pub(crate) use node_list::NodeList;
pub(crate) use node_map::NodeMap;
pub use platform::*;
pub use stream::*;
pub use task::*;
pub use value::*;
pub use worker::*;
