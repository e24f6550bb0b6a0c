//! A node's shared memory and spill file, modelled by extent.
//!
//! Whoever reads or writes an extent locks it for that long. Any other write or trim that touches a locked
//! extent is a violation, and one that touches an unlocked extent destroys what was there.

use std::collections::BTreeMap;

use tenure_core::{ALIGNMENT_BYTES, Checksum, DISK_BASE, DiskError, Extent, NodeId};

use crate::env::Env;
use crate::troubles::Trouble;
use crate::violation::{Checked, ensure, violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bytes {
    /// Blocks of the spill file that have been allocated for a writer.
    Reserved,
    /// Half written, or never written.
    Garbage,
    /// The first half of a download.
    Half {
        of: Checksum,
        is_sound: bool,
    },
    Value(Checksum),
    /// It was this value until the disk flipped a bit.
    Rotten(Checksum),
}

#[derive(Debug)]
struct Region {
    len: u64,
    bytes: Bytes,
    locks: u32,
}

pub struct Store {
    pub node: NodeId,
    regions: BTreeMap<u64, Region>,
    /// The next read of the disk returns wrong bytes.
    pub will_misread: bool,
}

impl Store {
    pub fn new(node: NodeId) -> Self {
        Self { node, regions: BTreeMap::new(), will_misread: false }
    }

    /// Starts to write, and locks the extent.
    pub fn begin_write(&mut self, extent: Extent) -> Checked {
        let has_blocks = !extent.is_on_disk() || self.peek(extent).is_some();
        ensure!(has_blocks, MemorySafety, None, "{:?} writes to {extent:?} with no blocks", self.node);
        self.fill(extent, Bytes::Garbage)?;
        self.lock(extent).map(drop)
    }

    pub fn end_write(&mut self, extent: Extent, bytes: Bytes) {
        self.unlock(extent);
        self.write(extent, bytes);
    }

    /// The caller has begun to write. Uploads may be reading what it wrote before.
    pub fn write(&mut self, extent: Extent, bytes: Bytes) {
        self.regions.get_mut(&extent.offset).expect("a locked region stays").bytes = bytes;
    }

    pub fn fill(&mut self, extent: Extent, bytes: Bytes) -> Checked {
        ensure!(
            extent.offset.is_multiple_of(ALIGNMENT_BYTES),
            ShellContract,
            None,
            "{extent:?} is not aligned"
        );
        self.trim(extent)?;
        self.regions.insert(extent.offset, Region { len: extent.len, bytes, locks: 0 });
        Ok(())
    }

    pub fn trim(&mut self, extent: Extent) -> Checked {
        while let Some((&offset, region)) = self.regions.range(..extent.offset + extent.len).next_back()
            && offset + region.len > extent.offset
        {
            let node = self.node;
            ensure!(
                region.locks == 0,
                MemorySafety,
                None,
                "{node:?} destroys {region:?}, in use at {offset}"
            );
            self.regions.remove(&offset);
        }
        Ok(())
    }

    pub fn peek(&self, extent: Extent) -> Option<Bytes> {
        self.regions.get(&extent.offset).filter(|region| region.len == extent.len).map(|region| region.bytes)
    }

    pub fn lock(&mut self, extent: Extent) -> Checked<Bytes> {
        let region = self.regions.get_mut(&extent.offset).filter(|region| region.len == extent.len);
        let node = self.node;
        let region = region
            .ok_or_else(|| violation!(MemorySafety, None, "{node:?} reads {extent:?}, which is gone"))?;
        region.locks += 1;
        Ok(region.bytes)
    }

    pub fn unlock(&mut self, extent: Extent) {
        self.regions.get_mut(&extent.offset).expect("a locked region stays").locks -= 1;
    }

    /// Copies a value out of either tier, and compares the copy with its checksum.
    pub fn read(
        &mut self,
        extent: Extent,
        checksum: Checksum,
        env: &mut Env,
    ) -> Checked<Result<(), DiskError>> {
        let bytes = self.lock(extent)?;
        self.unlock(extent);
        let (outcome, name) = if self.is_failing(extent, env) {
            (Err(DiskError::Io), "disk: read failed")
        } else if extent.is_on_disk() && std::mem::take(&mut self.will_misread) {
            (Err(DiskError::Mismatch), "disk: misread")
        } else if bytes == Bytes::Rotten(checksum) {
            (Err(DiskError::Mismatch), "disk: found corrupt")
        } else {
            let node = self.node;
            ensure!(
                bytes == Bytes::Value(checksum),
                MemorySafety,
                None,
                "{node:?} reads {bytes:?} in {extent:?}"
            );
            (Ok(()), "disk: verified")
        };
        env.coverage.count(name);
        Ok(outcome)
    }

    pub fn is_failing(&self, extent: Extent, env: &Env) -> bool {
        extent.is_on_disk()
            && env.troubles.end_of(|trouble| trouble == Trouble::DiskFailing(self.node)) > env.now()
    }

    pub fn damage(&mut self, env: &mut Env) {
        for (_, region) in self.regions.range_mut(DISK_BASE..) {
            if let Bytes::Value(checksum) = region.bytes
                && env.rng.bool()
            {
                region.bytes = Bytes::Rotten(checksum);
            }
        }
    }

    pub fn is_locked(&self, extent: Extent) -> bool {
        self.regions.get(&extent.offset).is_some_and(|region| region.locks > 0)
    }

    pub fn has(&self, checksum: Checksum) -> bool {
        self.regions.values().any(|region| region.bytes == Bytes::Value(checksum))
    }

    pub fn disk_bytes(&self) -> u64 {
        self.regions.range(DISK_BASE..).map(|(_, region)| region.len).sum()
    }

    /// How many extents of shared memory are locked, or have a value that `is_wanted`.
    pub fn count_needed(&self, is_wanted: impl Fn(Checksum) -> bool) -> u64 {
        let is_needed =
            |region: &Region| region.locks > 0 || matches!(region.bytes, Bytes::Value(sum) if is_wanted(sum));
        self.regions.range(..DISK_BASE).filter(|(_, region)| is_needed(region)).count() as u64
    }
}
