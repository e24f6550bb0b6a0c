//! Generators: the worker's end, and the reader's.

mod producer;
mod reader;
mod sender;

pub use producer::Producer;
pub use reader::StreamReader;
pub use sender::ItemSender;
