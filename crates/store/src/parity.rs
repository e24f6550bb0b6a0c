//! A second file from which a few damaged blocks of a kept value can be mended, since no other node may have its bytes.
//!
//! It has the spill file's addresses, and a value's records lie within the value's own range, so nothing is allocated or
//! remembered. A small value's record is a copy of it. A large one has a record for each segment: Reed-Solomon recovery blocks,
//! and then a hash of each of the segment's blocks. **Nothing is written back unless the mended value has its checksum.**

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use reed_solomon_simd::ReedSolomonEncoder;
use tenure_core::{Checksum, DiskOp, Extent};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::Arena;
use crate::tier::punch_hole;

const SHARD_BYTES: usize = 4096;
const HASH_BYTES: usize = size_of::<u64>();
const SEGMENT_BYTES: u64 = 2 << 20;

/// A segment outlasts damage to one block in this many, and to at least so many blocks.
const SHARDS_PER_RECOVERY: usize = 32;
const FEWEST_RECOVERY_SHARDS: usize = 4;

/// Recovery blocks and hashes would take more room than a value of up to this size.
const COPIED_UP_TO_BYTES: u64 = ((FEWEST_RECOVERY_SHARDS + 1) * SHARD_BYTES) as u64;

/// Mended bytes, and where they belong.
type Patch = (Extent, Vec<u8>);

#[derive(Debug)]
pub struct Parity(File);

impl Parity {
    pub fn create(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create_new(true).mode(0o600).open(path).map(Self)
    }

    /// The room that it takes on the disk.
    pub fn bytes(&self) -> u64 {
        self.0.metadata().map_or(0, |metadata| metadata.blocks() * 512)
    }

    /// As [`Arena::perform`]. A copy that is to be relied on gets its records, and one that fails a check is mended if it can be.
    pub fn perform(&self, arena: &Arena, op: DiskOp) -> io::Result<()> {
        let outcome = arena.perform(op);
        match op {
            DiskOp::Spill { from, to, is_kept: true } => outcome.and_then(|()| self.protect(arena, from, to)),
            // The copy is sound, and must not count as unreadable because the disk has no more room.
            DiskOp::Flush(extent, _) => outcome.inspect(|()| _ = self.protect(arena, extent, extent)),
            DiskOp::Verify(extent, expected) if extent.is_on_disk() => {
                outcome.or_else(|error| self.mend(arena, extent, expected).ok_or(error))
            }
            DiskOp::Trim(extent) if extent.is_on_disk() => {
                let _ = arena.call(extent, || punch_hole(&self.0, arena.locate(extent).1, extent.len));
                outcome
            }
            _ => outcome,
        }
    }

    /// Writes the records of the value that is at `to`, and whose bytes can be read at `from`.
    fn protect(&self, arena: &Arena, from: Extent, to: Extent) -> io::Result<()> {
        let mut buffer = Vec::new();
        for (source, segment) in segments(from).zip(segments(to)) {
            let bytes = if source.is_on_disk() {
                buffer.resize(source.len as usize, 0);
                arena.read(source, 0, &mut buffer)?;
                &buffer
            } else {
                arena.view(source)
            };
            let record = if to.len <= COPIED_UP_TO_BYTES { bytes } else { &encode(bytes) };
            arena.call(segment, || self.0.write_all_at(record, arena.locate(segment).1))?;
        }
        Ok(())
    }

    fn read(&self, arena: &Arena, segment: Extent, len: usize) -> Option<Vec<u8>> {
        let mut record = vec![0; len];
        arena
            .call(segment, || self.0.read_exact_at(&mut record, arena.locate(segment).1))
            .ok()
            .map(|()| record)
    }

    /// `None` if the damage is too great, or the records are missing or are an earlier value's.
    fn mend(&self, arena: &Arena, extent: Extent, expected: Checksum) -> Option<()> {
        let (mut hasher, mut patches) = (Xxh3Default::new(), Vec::new());
        if extent.len <= COPIED_UP_TO_BYTES {
            let copy = self.read(arena, extent, extent.len as usize)?;
            hasher.update(&copy);
            patches.push((extent, copy));
        } else {
            for segment in segments(extent) {
                hasher.update(&self.recover(arena, segment, &mut patches)?);
            }
        }
        (Checksum(hasher.digest()) == expected).then_some(())?;
        patches.iter().try_for_each(|(place, bytes)| arena.write(*place, bytes)).ok()?;
        arena.perform(DiskOp::Flush(extent, expected)).ok()
    }

    /// Returns the segment's bytes, and adds the blocks that had to be recovered to `patches`.
    fn recover(&self, arena: &Arena, segment: Extent, patches: &mut Vec<Patch>) -> Option<Vec<u8>> {
        let (shards, recovery_shards) = shard_counts(segment.len as usize);
        let record = self.read(arena, segment, recovery_shards * SHARD_BYTES + shards * HASH_BYTES)?;
        let (recovery, hashes) = record.split_at(recovery_shards * SHARD_BYTES);
        let place = |index: usize| {
            let at = (index * SHARD_BYTES) as u64;
            Extent { offset: segment.offset + at, len: (segment.len - at).min(SHARD_BYTES as u64) }
        };
        let (mut bytes, mut damaged) = (vec![0; shards * SHARD_BYTES], Vec::new());
        for (index, (shard, hash)) in bytes.chunks_mut(SHARD_BYTES).zip(hashes.chunks(HASH_BYTES)).enumerate()
        {
            let block = &mut shard[..place(index).len as usize];
            if arena.read(place(index), 0, block).is_err() || xxh3_64(block).to_le_bytes() != hash {
                damaged.push(index);
                (damaged.len() <= recovery_shards).then_some(())?;
            }
        }
        let sound = bytes.chunks(SHARD_BYTES).enumerate().filter(|(index, _)| !damaged.contains(index));
        let recovery = recovery.chunks(SHARD_BYTES).enumerate();
        for (index, mut shard) in reed_solomon_simd::decode(shards, recovery_shards, sound, recovery).ok()? {
            bytes[index * SHARD_BYTES..][..SHARD_BYTES].copy_from_slice(&shard);
            shard.truncate(place(index).len as usize);
            patches.push((place(index), shard));
        }
        bytes.truncate(segment.len as usize);
        Some(bytes)
    }
}

/// The last takes the remainder too, so that none is too short for its record.
fn segments(extent: Extent) -> impl Iterator<Item = Extent> {
    let count = (extent.len / SEGMENT_BYTES).max(1);
    (0..count).map(move |index| {
        let at = index * SEGMENT_BYTES;
        Extent {
            offset: extent.offset + at,
            len: if index + 1 < count { SEGMENT_BYTES } else { extent.len - at },
        }
    })
}

fn shard_counts(len: usize) -> (usize, usize) {
    let shards = len.div_ceil(SHARD_BYTES);
    (shards, (shards / SHARDS_PER_RECOVERY).max(FEWEST_RECOVERY_SHARDS))
}

fn encode(segment: &[u8]) -> Vec<u8> {
    let (shards, recovery_shards) = shard_counts(segment.len());
    let mut encoder =
        ReedSolomonEncoder::new(shards, recovery_shards, SHARD_BYTES).expect("the counts are small");
    let mut hashes = Vec::with_capacity(shards * HASH_BYTES);
    for block in segment.chunks(SHARD_BYTES) {
        hashes.extend(xxh3_64(block).to_le_bytes());
        let added = if block.len() == SHARD_BYTES {
            encoder.add_original_shard(block)
        } else {
            encoder.add_original_shard([block, &[0; SHARD_BYTES][block.len()..]].concat())
        };
        added.expect("it has a shard's size");
    }
    let encoded = encoder.encode().expect("every shard was added");
    encoded.recovery_iter().chain([&hashes[..]]).collect::<Vec<_>>().concat()
}

#[cfg(test)]
mod tests {
    use tenure_core::DISK_BASE;

    use super::*;
    use crate::checksum;

    struct Fixture {
        arena: Arena,
        parity: Parity,
        _folder: tempfile::TempDir,
    }

    impl Fixture {
        fn new() -> Self {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("spill");
            Self {
                arena: Arena::create(&path).unwrap(),
                parity: Parity::create(&path.with_file_name("parity")).unwrap(),
                _folder: folder,
            }
        }

        fn spill(&self, bytes: &[u8], is_kept: bool) -> Extent {
            let [from, to] = [0, DISK_BASE + 64].map(|offset| Extent { offset, len: bytes.len() as u64 });
            self.arena.write(from, bytes).unwrap();
            self.parity.perform(&self.arena, DiskOp::Spill { from, to, is_kept }).unwrap();
            to
        }

        fn damage(&self, extent: Extent, places: impl IntoIterator<Item = u64>) {
            for at in places {
                self.arena.write(Extent { offset: extent.offset + at, len: 1 }, &[255]).unwrap();
            }
        }

        fn is_sound(&self, extent: Extent, bytes: &[u8]) -> bool {
            let verify = DiskOp::Verify(extent, checksum(bytes));
            self.parity.perform(&self.arena, verify).is_ok() && self.arena.perform(verify).is_ok()
        }
    }

    fn value(len: u64) -> Vec<u8> {
        (0..len).map(|at| (at % 251) as u8).collect()
    }

    #[test]
    fn a_kept_value_of_any_size_is_mended() {
        for len in
            [1024, COPIED_UP_TO_BYTES, COPIED_UP_TO_BYTES + 1, 100_001, SEGMENT_BYTES, 2 * SEGMENT_BYTES + 7]
        {
            let (disk, bytes) = (Fixture::new(), value(len));
            let extent = disk.spill(&bytes, true);
            assert!(
                disk.parity.0.metadata().unwrap().len() <= 64 + len,
                "the records of {len} bytes overrun"
            );
            disk.damage(extent, [0, len / 3, len / 2, len - 1]);
            assert!(disk.is_sound(extent, &bytes), "{len} bytes");
        }
    }

    #[test]
    fn a_segment_outlasts_sixteen_damaged_blocks_and_no_more() {
        for (blocks, is_mended) in [(16, true), (17, false)] {
            let (disk, bytes) = (Fixture::new(), value(SEGMENT_BYTES));
            let extent = disk.spill(&bytes, true);
            disk.damage(extent, (0..blocks).map(|block| block * 5 * SHARD_BYTES as u64));
            assert_eq!(disk.is_sound(extent, &bytes), is_mended);
        }
    }

    #[test]
    fn the_records_of_an_earlier_value_change_nothing() {
        let (disk, earlier) = (Fixture::new(), value(100_000));
        disk.spill(&earlier, true);
        let later = [&[7][..], &earlier[1..]].concat();
        let extent = disk.spill(&later, false);
        assert!(disk.parity.mend(&disk.arena, extent, checksum(&later)).is_none());
        assert!(disk.is_sound(extent, &later));
    }

    #[test]
    fn a_trim_gives_back_the_room_of_the_records() {
        let disk = Fixture::new();
        disk.spill(&value(SEGMENT_BYTES), true);
        assert!(disk.parity.bytes() > 0);
        let all = Extent { offset: DISK_BASE, len: 2 * SEGMENT_BYTES };
        disk.parity.perform(&disk.arena, DiskOp::Trim(all)).unwrap();
        assert_eq!(disk.parity.bytes(), 0);
    }
}
