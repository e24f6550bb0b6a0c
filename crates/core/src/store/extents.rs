//! The allocated extents of both tiers. Each lasts until its last pin goes, whatever becomes of the copy
//! that it held. So a view, a transfer or a disk write never sees its bytes change.

use std::time::Duration;

use super::space::Space;
use crate::context::Context;
use crate::{DISK_BASE, DISK_BYTES, DiskOp, Effect, Extent, Map};

const KEEP_MEMORY_WARM: Duration = Duration::from_secs(4);
const KEEP_DISK_WARM: Duration = Duration::from_millis(400);

#[derive(Clone, Debug)]
pub(super) struct Extents {
    memory: Space,
    disk: Space,
    pins: Map<u64, u32>,
    in_memory: u64,
}

impl Extents {
    pub fn new() -> Self {
        Self {
            memory: Space::new(Extent { offset: 0, len: DISK_BASE }, KEEP_MEMORY_WARM),
            disk: Space::new(Extent { offset: DISK_BASE, len: DISK_BYTES }, KEEP_DISK_WARM),
            pins: Map::default(),
            in_memory: 0,
        }
    }

    /// It starts with one pin.
    pub fn allocate_memory(&mut self, len: u64) -> Extent {
        let extent = self.memory.allocate(len).expect("the address space is far larger than the budget");
        self.pins.insert(extent.offset, 1);
        self.in_memory += 1;
        extent
    }

    pub fn allocate_disk(&mut self, len: u64) -> Option<Extent> {
        let extent = self.disk.allocate(len)?;
        self.pins.insert(extent.offset, 1);
        Some(extent)
    }

    /// See [`Space::warm_after`].
    pub fn warm_after(&mut self, in_memory: Extent, budget: u64) -> Option<Extent> {
        self.memory.warm_after(in_memory, budget)
    }

    pub fn pin(&mut self, extent: Extent) {
        *self.pins.get_mut(&extent.offset).expect("only an allocated extent is pinned") += 1;
    }

    pub fn unpin(&mut self, extent: Extent) {
        let pins = self.pins.get_mut(&extent.offset).expect("only a pin is ended");
        *pins -= 1;
        if *pins > 0 {
            return;
        }
        self.pins.remove(&extent.offset);
        if extent.is_on_disk() {
            self.disk.free(extent);
        } else {
            self.memory.free(extent);
            self.in_memory -= 1;
        }
    }

    pub fn pins(&self, extent: Extent) -> u32 {
        self.pins.get(&extent.offset).copied().unwrap_or(0)
    }

    pub fn trim(&mut self, budget: u64, cx: &mut Context) {
        cx.effects.extend(self.memory.trim(budget, cx.now).into_iter().map(Effect::Trim));
        let blocks = self.disk.trim(u64::MAX, cx.now);
        cx.effects.extend(blocks.into_iter().map(|blocks| Effect::Disk(DiskOp::Trim(blocks))));
    }

    pub fn is_trimming(&self) -> bool {
        self.memory.is_trimming() || self.disk.is_trimming()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory.used_bytes()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk.used_bytes()
    }

    pub fn count_in_memory(&self) -> u64 {
        self.in_memory
    }

    pub fn count(&self) -> usize {
        self.pins.len()
    }
}
