//! The values that every layer uses: ids, tasks, values and failures. They are plain data.

mod accounts;
mod actor;
mod failure;
mod ids;
mod platform;
mod stream;
mod task;
mod value;
mod worker;

pub use accounts::*;
pub use actor::*;
pub use failure::*;
pub use ids::*;
pub use platform::*;
pub use stream::*;
pub use task::*;
pub use value::*;
pub use worker::*;
