//! The bytes that the core carries unread: values, a call's arguments, and a template's program.
//!
//! Nothing here needs an interpreter, so all of it can be tested and fuzzed without one. A reader checks
//! every length and count before it returns, so its caller can index by them.

mod call;
pub mod canonical;
mod layout;
mod value;

pub use call::{Arguments, FunctionPickle, Method, Program, Rest, Slot};
pub use layout::{Digesting, Layout, Sink};
pub use value::{Form, Header, Mention, Parts, Plain};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error(transparent)]
    Encoding(#[from] postcard::Error),
    #[error("a piece runs past the end of its value")]
    Overrun,
    #[error("the arguments do not match their keywords or inputs")]
    Miscounted,
}
