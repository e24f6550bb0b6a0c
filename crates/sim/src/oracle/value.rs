//! The values that fake tasks make.
//!
//! A value knows which result it was made for and which values it was made from, so any bytes that reach a
//! reader can be checked without evaluating anything. Its bytes are its checksum, and then padding.

use std::hash::BuildHasher;
use std::rc::Rc;

use fastrand::Rng;
use rustc_hash::FxBuildHasher;
use tenure_core::{Blob, Checksum, Digest, NodeId, ResultId};

use crate::plan::Nature;

#[derive(Clone, Debug)]
pub struct Value {
    pub result: ResultId,
    /// Where it was made.
    pub node: NodeId,
    pub digest: Digest,
    pub checksum: Checksum,
    /// The kinds of processor that it depends on, in order.
    pub cpus: Vec<u8>,
    pub size: u64,
    pub inner: Vec<ResultId>,
    pub inputs: Vec<Rc<Value>>,
}

impl Value {
    pub fn new(
        result: ResultId,
        size: u64,
        inner: Vec<ResultId>,
        inputs: Vec<Rc<Value>>,
        nature: Nature,
        (node, cpus): (NodeId, Vec<u8>),
        rng: &mut Rng,
    ) -> Self {
        let rounding = cpus.iter().fold(0u64, |sum, &cpu| sum.wrapping_mul(257).wrapping_add(cpu.into()));
        let (meaning, pickling) = match nature {
            Nature::Deterministic | Nature::ReadsOthers => (rounding, 0),
            Nature::UnstableBytes => (rounding, rng.u64(..4)),
            Nature::Random | Nature::Doubted | Nature::Kept => (rng.u64(..), 0),
        };
        let mix = |sum, input: &Rc<Value>| FxBuildHasher.hash_one((sum, input.digest));
        let digest = Digest(inputs.iter().fold(FxBuildHasher.hash_one((result, meaning)), mix));
        let checksum = Checksum(FxBuildHasher.hash_one((digest, &inner, pickling)));
        Self { result, node, digest, checksum, cpus, size: size + pickling, inner, inputs }
    }

    /// The same value, made by a run of this result's twin.
    pub fn of_twin(self, twin: ResultId) -> Self {
        if twin == self.result {
            self
        } else {
            Self { result: twin, checksum: Checksum(FxBuildHasher.hash_one((self.checksum, twin))), ..self }
        }
    }

    pub fn blob(&self) -> Blob {
        let mut bytes = vec![0; self.size as usize];
        bytes[..8].copy_from_slice(&self.checksum.0.to_le_bytes());
        bytes.into()
    }

    pub fn checksum_in(blob: &Blob) -> Checksum {
        Checksum(blob.first_chunk().map_or(0, |&bytes| u64::from_le_bytes(bytes)))
    }
}
