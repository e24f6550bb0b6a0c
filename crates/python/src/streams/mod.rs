//! Generator tasks: the worker's end, and the reader's.

mod producer;
mod reader;

pub use producer::Producer;
pub use reader::StreamReader;
