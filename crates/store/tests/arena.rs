//! The store through its public face, on real memory and a real file.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use tempfile::TempDir;
use tenure_core::{BLOCK_BYTES, DISK_BASE, DiskError, DiskOp, Extent};
use tenure_store::{Arena, Committer, checksum, classify};

const LEN: u64 = 1_000_003;
const IN_MEMORY: Extent = Extent { offset: 4160, len: LEN };
const ON_DISK: Extent = Extent { offset: DISK_BASE + 8192, len: LEN };

fn store() -> (Arena, PathBuf, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let spill = dir.path().join("spill");
    (Arena::create(&spill).unwrap(), spill, dir)
}

fn value() -> Vec<u8> {
    (0..LEN).map(|index| (index % 251) as u8).collect()
}

#[test]
fn what_is_filled_in_pieces_is_seen_through_another_mapping() {
    let (arena, _, _dir) = store();
    let other =
        Arena::from_descriptors(arena.descriptors().map(|fd| fd.try_clone_to_owned().unwrap())).unwrap();
    for extent in [IN_MEMORY, ON_DISK] {
        let mut filler = arena.fill(extent);
        value().chunks(300_001).for_each(|piece| filler.append(piece).unwrap());
        assert_eq!(filler.finish(), checksum(&value()));
        assert!(other.load(extent, checksum(&value()), || true).unwrap().unwrap().bytes() == value());
    }
}

#[test]
fn a_spilled_value_outlives_the_trim_of_its_memory() {
    let (arena, _, _dir) = store();
    let memory = File::from(arena.descriptors()[0].try_clone_to_owned().unwrap());
    arena.write(IN_MEMORY, &value()).unwrap();
    arena.perform(DiskOp::Spill { from: IN_MEMORY, to: ON_DISK, is_kept: false }).unwrap();
    assert!(memory.metadata().unwrap().blocks() > 0);
    arena.trim(Extent { offset: 0, len: 2 << 20 }).unwrap();
    assert_eq!(memory.metadata().unwrap().blocks(), 0);
    arena.perform(DiskOp::Verify(ON_DISK, checksum(&value()))).unwrap();
    arena.perform(DiskOp::Restore { from: ON_DISK, to: IN_MEMORY, checksum: checksum(&value()) }).unwrap();
    assert!(arena.view(IN_MEMORY) == value());
}

#[test]
fn a_damaged_or_truncated_spill_file_fails_verification() {
    let (arena, spill, _dir) = store();
    let verify = DiskOp::Verify(ON_DISK, checksum(&value()));
    arena.write(ON_DISK, &value()).unwrap();
    let file = File::options().write(true).open(spill).unwrap();
    file.write_all_at(&[255], 500_000).unwrap();
    assert!(arena.perform(verify).is_err());
    file.set_len(0).unwrap();
    assert!(arena.perform(verify).is_err());
}

#[test]
fn damage_reaches_neither_a_loaded_value_nor_a_new_reader() {
    let (arena, spill, _dir) = store();
    let checksum = checksum(&value());
    arena.write(ON_DISK, &value()).unwrap();
    let loaded = arena.load(ON_DISK, checksum, || true).unwrap().unwrap();
    let file = File::options().write(true).open(spill).unwrap();
    let damages: [&dyn Fn(); 2] =
        [&|| file.write_all_at(&[255], 500_000).unwrap(), &|| file.set_len(0).unwrap()];
    for damage in damages {
        damage();
        assert!(loaded.bytes() == value());
        assert!(arena.load(ON_DISK, checksum, || true).unwrap().is_none());
        let restore = arena.perform(DiskOp::Restore { from: ON_DISK, to: IN_MEMORY, checksum });
        assert_eq!(classify(&restore.unwrap_err()), DiskError::Mismatch);
    }
}

#[test]
fn committing_blocks_changes_nothing_that_is_being_written_to_them() {
    let (arena, _, _dir) = store();
    let (mut committer, value) = (Committer::new(arena.clone()), value());
    let extents = || (0..64).map(|index| Extent { offset: index * LEN, len: LEN });
    committer.start(Extent { offset: 0, len: 64 * LEN });
    extents().for_each(|extent| arena.write(extent, &value).unwrap());
    drop(committer);
    assert!(extents().all(|extent| arena.view(extent) == value));
}

#[test]
fn no_block_is_committed_after_it_has_been_cancelled_and_trimmed() {
    let (arena, _, _dir) = store();
    let memory = File::from(arena.descriptors()[0].try_clone_to_owned().unwrap());
    let mut committer = Committer::new(arena.clone());
    let (cancelled, last) =
        (Extent { offset: 0, len: 64 * BLOCK_BYTES }, Extent { offset: 64 * BLOCK_BYTES, len: BLOCK_BYTES });
    let has_pages = |from: u64| rustix::fs::seek(&memory, rustix::fs::SeekFrom::Data(from)).is_ok();
    committer.start(cancelled);
    while !has_pages(0) {}
    committer.cancel(cancelled);
    arena.trim(cancelled).unwrap();
    // Blocks are taken in order, so once this one is committed no other is queued.
    committer.start(last);
    while !has_pages(last.offset) {}
    drop(committer);
    arena.trim(last).unwrap();
    assert!(!has_pages(0));
}

#[test]
fn a_reservation_takes_blocks() {
    let (arena, spill, _dir) = store();
    arena.perform(DiskOp::Reserve(ON_DISK)).unwrap();
    assert!(fs::metadata(spill).unwrap().blocks() * 512 >= LEN);
}

#[test]
#[should_panic(expected = "past the end")]
fn a_filler_cannot_run_into_its_neighbour() {
    let (arena, _, _dir) = store();
    let _ = arena.fill(Extent { offset: 0, len: 64 }).append(&[0; 65]);
}

#[test]
fn a_parallel_copy_stores_and_shows_every_byte_in_order_and_touches_no_other() {
    let block = BLOCK_BYTES as usize;
    let words: Vec<u8> = (0..13 * BLOCK_BYTES / 8).flat_map(|index| (!index).to_le_bytes()).collect();
    for (offset, len) in [(4160, 12 * block + 3), (block - 64, 11 * block + 128), (block, 1000)] {
        let (arena, _, _dir) = store();
        let (extent, value) = (Extent { offset: offset as u64, len: len as u64 }, &words[..len]);
        let (mut filler, mut shown) = (arena.fill(extent), Vec::new());
        for piece in [&value[..64], &value[64..len - 64], &value[len - 64..]] {
            filler.append_in_parallel(piece, |it| shown.extend_from_slice(it)).unwrap();
        }
        assert_eq!((filler.remaining(), filler.finish()), (0, checksum(value)));
        let with_neighbours = arena.view(Extent { offset: extent.offset - 1, len: extent.len + 2 });
        assert!(shown == value && with_neighbours == [&[0], value, &[0]].concat());
    }
}
