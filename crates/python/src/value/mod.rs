//! Python's values as bytes, in the layout of [`tenure_codec`].
//!
//! Which form a value takes depends only on the value, and it is decoded one way only, so a task sees the
//! same input wherever that came from.

mod decode;
mod encode;
mod hashing;
mod heap;
mod outline;
pub mod plain;
mod reach;
mod sharing;
mod source;

pub use self::decode::{decode, handle_at, is_inert, mentions_in, unpickle, unpickle_with};
pub use self::encode::{Encoded, Pickled};
pub use self::hashing::{digest, digest_array, digest_pickle, hash_pieces};
pub use self::heap::resume_collecting;
pub use self::outline::{Outline, outline_of, pickle_built_in};
pub use self::reach::{is_smaller_than, may_run_code_when_dropped, objects_in};
pub use self::sharing::{Drain, Sharing};
pub use self::source::{Buffer, Source};
