//! The allocated extents of both tiers. Each lasts until its last pin goes, whatever becomes of the copy
//! that it held. So a view, a transfer or a disk write never sees its bytes change.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;

use super::space::{Space, padded};
use crate::context::Context;
use crate::{CopyId, DISK_BASE, DISK_BYTES, DiskOp, Effect, Extent, Map, Set};

const KEEP_MEMORY_WARM: Duration = Duration::from_secs(4);
const KEEP_DISK_WARM: Duration = Duration::from_millis(400);

#[derive(Clone, Debug)]
pub(super) struct Extents {
    memory: Space,
    disk: Space,
    pins: BTreeMap<u64, u32>,
    in_memory: u64,
    /// By offset, the copies that could not be evicted because something else has a pin on their extent.
    set_aside: Map<u64, SmallVec<[CopyId; 1]>>,
    /// By offset, the copies that have ever shared an extent.
    shared: Map<u64, SmallVec<[CopyId; 2]>>,
    /// Those whose other pins have since ended.
    released: Vec<CopyId>,
    /// Spare room that holds no value yet, and its size in all.
    unfilled: Set<Extent>,
    unfilled_bytes: u64,
}

impl Extents {
    pub fn new() -> Self {
        Self {
            memory: Space::new(Extent { offset: 0, len: DISK_BASE }, KEEP_MEMORY_WARM),
            disk: Space::new(Extent { offset: DISK_BASE, len: DISK_BYTES }, KEEP_DISK_WARM),
            pins: BTreeMap::new(),
            in_memory: 0,
            set_aside: Map::default(),
            shared: Map::default(),
            released: Vec::new(),
            unfilled: Set::default(),
            unfilled_bytes: 0,
        }
    }

    /// It starts with one pin.
    pub fn allocate_memory(&mut self, len: u64) -> Extent {
        let extent = self.memory.allocate(len).expect("the address space is far larger than the budget");
        self.pins.insert(extent.offset, 1);
        self.in_memory += 1;
        extent
    }

    /// The same, for a value that may never be written.
    pub fn allocate_ahead(&mut self, len: u64) -> Extent {
        let extent = self.allocate_memory(len);
        self.unfilled.insert(extent);
        self.unfilled_bytes += padded(len);
        extent
    }

    /// If the extent was spare room, it no longer is.
    pub fn end_spare(&mut self, extent: Extent) {
        if self.unfilled.remove(&extent) {
            self.unfilled_bytes -= padded(extent.len);
        }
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
        if !self.set_aside.is_empty() && (*pins == 1 || self.shared.contains_key(&extent.offset)) {
            self.released.extend(self.set_aside.remove(&extent.offset).into_iter().flatten());
        }
        if *pins > 0 {
            return;
        }
        self.pins.remove(&extent.offset);
        if !self.shared.is_empty() {
            self.shared.remove(&extent.offset);
        }
        if extent.is_on_disk() {
            self.disk.free(extent);
        } else {
            self.end_spare(extent);
            self.memory.free(extent);
            self.in_memory -= 1;
        }
    }

    /// Ends a pin on an extent that the disk has refused. It is trimmed at once, and so is not taken for room that
    /// has come free.
    pub fn unpin_refused(&mut self, extent: Extent, cx: &mut Context) {
        if self.pins(extent) > 1 {
            return self.unpin(extent);
        }
        self.pins.remove(&extent.offset);
        cx.effects.extend(self.disk.free_cold(extent).map(|blocks| Effect::Disk(DiskOp::Trim(blocks))));
    }

    /// Each of these copies has a pin on the extent, which must not keep the other from being evicted.
    pub fn share(&mut self, extent: Extent, copies: [CopyId; 2]) {
        let sharers = self.shared.entry(extent.offset).or_default();
        let new = copies.into_iter().filter(|copy| !sharers.contains(copy)).collect::<SmallVec<[_; 2]>>();
        sharers.extend(new);
    }

    /// Whether anything has a pin on a copy's extent besides the copies that are in it.
    pub fn is_in_use(&self, extent: Extent, is_in_it: impl Fn(CopyId) -> bool) -> bool {
        let sharers =
            self.shared.get(&extent.offset).map_or(0, |it| it.iter().filter(|&&it| is_in_it(it)).count());
        self.pins(extent) as usize > sharers.max(1)
    }

    /// Notes a copy whose extent has other pins. [`Self::take_released`] names it once they have ended.
    pub fn set_aside(&mut self, copy: CopyId, extent: Extent) {
        let copies = self.set_aside.entry(extent.offset).or_default();
        if !copies.contains(&copy) {
            copies.push(copy);
        }
    }

    /// Those that are out of line, whether or not their pins have ended.
    pub fn copies_set_aside(&self) -> impl Iterator<Item = CopyId> {
        self.set_aside.values().flatten().chain(&self.released).copied()
    }

    pub fn take_released(&mut self) -> Vec<CopyId> {
        std::mem::take(&mut self.released)
    }

    pub fn pins(&self, extent: Extent) -> u32 {
        self.pins.get(&extent.offset).copied().unwrap_or(0)
    }

    pub fn trim(&mut self, budget: u64, cx: &mut Context) {
        cx.effects.extend(self.memory.trim(budget, cx.now).into_iter().map(Effect::Trim));
        let blocks = self.disk.trim(u64::MAX, cx.now);
        cx.effects.extend(blocks.into_iter().map(|blocks| Effect::Disk(DiskOp::Trim(blocks))));
    }

    /// Gives back all the freed blocks that the spill file still has. Returns whether there were any.
    pub fn trim_disk(&mut self, cx: &mut Context) -> bool {
        let had_any = self.disk.has_warm();
        while self.disk.has_warm() {
            let blocks = self.disk.trim(0, cx.now);
            cx.effects.extend(blocks.into_iter().map(|blocks| Effect::Disk(DiskOp::Trim(blocks))));
        }
        had_any
    }

    pub fn is_trimming(&self) -> bool {
        self.memory.is_trimming() || self.disk.is_trimming()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory.used_bytes()
    }

    pub fn unfilled_bytes(&self) -> u64 {
        self.unfilled_bytes
    }

    /// What memory holds, apart from spare room.
    pub fn needed_bytes(&self) -> u64 {
        self.memory_bytes() - self.unfilled_bytes
    }

    /// See [`Space::stranded_bytes`].
    pub fn stranded_bytes(&self, len: u64) -> u64 {
        self.memory.stranded_bytes(len)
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
