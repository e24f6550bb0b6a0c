//! Where the roster outlives the head.
//!
//! The file is a log of checksummed records, read up to the first bad one. Damage can therefore make a
//! roster old, but never wrong, and a head with an old roster catches up from the nodes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use tenure_core::Member;
use tenure_link::frame;
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const ROSTER: &str = "roster";
const DRAFT: &str = "roster.new";
const LOCK: &str = "roster.lock";
/// Seeds the checksums. Change it with the encoding of [`Member`], and older files read as empty.
const FORMAT: u64 = 1;
/// A head that was killed a moment ago keeps its lock until the kernel has cleared it away.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

pub(crate) trait RosterStore: Send {
    /// Returns once these lines are durable.
    fn save(&mut self, members: &[Member]) -> io::Result<()>;
}

pub(crate) struct Unsaved;

impl RosterStore for Unsaved {
    fn save(&mut self, _: &[Member]) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) struct RosterFile {
    file: File,
    /// The end of the last good record. The next is written here, over any torn one.
    len: u64,
    _lock: File,
}

impl RosterFile {
    /// Takes the folder, and returns the latest line that it has on each node.
    pub(crate) fn open(folder: &Path) -> io::Result<(Self, Vec<Member>)> {
        fs::create_dir_all(folder)?;
        let _lock = lock(&folder.join(LOCK))?;
        let open = || File::options().write(true).create(true).truncate(false).open(folder.join(ROSTER));
        open()?;
        let bytes = fs::read(folder.join(ROSTER))?;
        let (records, mut len) = decode_records(&bytes);
        if len < bytes.len() {
            warn!("the roster's last {} bytes are damaged; the nodes will supply them", bytes.len() - len);
        }
        let latest: BTreeMap<_, _> =
            records.into_iter().map(|line| (line.peer.incarnation.node, line)).collect();
        let members: Vec<_> = latest.into_values().collect();

        let compacted = encode_records(&members);
        match replace(folder, &compacted) {
            Ok(()) => len = compacted.len(),
            Err(error) => warn!("cannot compact the roster: {error}"),
        }
        File::open(folder)?.sync_all()?;
        let file = open()?;
        file.set_len(len as u64)?;
        Ok((Self { file, len: len as u64, _lock }, members))
    }
}

impl RosterStore for RosterFile {
    fn save(&mut self, members: &[Member]) -> io::Result<()> {
        let bytes = encode_records(members);
        match self.file.write_all_at(&bytes, self.len).and_then(|()| self.file.sync_data()) {
            Ok(()) => self.len += bytes.len() as u64,
            // A whole record of this batch, left behind a shorter one, would be read as the later.
            Err(error) => return self.file.set_len(self.len).and(Err(error)),
        }
        Ok(())
    }
}

fn lock(path: &Path) -> io::Result<File> {
    let file = File::create(path)?;
    let deadline = Instant::now() + LOCK_PATIENCE;
    while flock(&file, FlockOperation::NonBlockingLockExclusive) == Err(Errno::WOULDBLOCK) {
        if Instant::now() > deadline {
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, "another head is using it"));
        }
        thread::sleep(Duration::from_millis(10));
    }
    Ok(file)
}

fn replace(folder: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = File::create(folder.join(DRAFT))?;
    draft.write_all(bytes)?;
    draft.sync_all()?;
    fs::rename(folder.join(DRAFT), folder.join(ROSTER))
}

/// Each is a frame, whose header is the checksum of its payload.
fn encode_records(members: &[Member]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for member in members {
        let line = postcard::to_stdvec(member).expect("a member is plain data");
        frame::encode(&mut bytes, &xxh3_64_with_seed(&line, FORMAT), |out| out.extend_from_slice(&line));
    }
    bytes
}

/// The good records that a roster file starts with, and how many bytes they take.
pub fn decode_records(bytes: &[u8]) -> (Vec<Member>, usize) {
    let (mut members, mut len) = (Vec::new(), 0);
    while let Ok(Some(body)) = frame::first(&bytes[len..], bytes.len())
        && let Ok((checksum, line)) = frame::decode::<u64>(body)
        && checksum == xxh3_64_with_seed(line, FORMAT)
        && let Ok(member) = postcard::from_bytes(line)
    {
        members.push(member);
        len += frame::PREFIX_BYTES + body.len();
    }
    (members, len)
}

#[cfg(test)]
mod tests {
    use tenure_core::{Incarnation, NodeId, Peer, Verdict};

    use super::*;

    fn member(node: u64, verdict: Option<Verdict>) -> Member {
        let incarnation = Incarnation { node: NodeId(node), number: 0 };
        Member { peer: Peer { incarnation, address: ([127, 0, 0, 1], 1).into() }, profile: None, verdict }
    }

    #[test]
    fn a_restart_keeps_the_latest_line_on_each_node() {
        let folder = tempfile::tempdir().unwrap();
        let (mut file, _) = RosterFile::open(folder.path()).unwrap();
        file.save(&[member(1, None), member(2, None)]).unwrap();
        file.save(&[member(1, Some(Verdict::Gone))]).unwrap();
        drop(file);
        let (_, saved) = RosterFile::open(folder.path()).unwrap();
        assert_eq!(saved, [member(1, Some(Verdict::Gone)), member(2, None)]);
        assert_eq!(fs::read(folder.path().join(ROSTER)).unwrap(), encode_records(&saved));
    }

    #[test]
    fn any_cut_or_flipped_bit_loses_only_the_lines_from_there_on() {
        let members = [member(1, None), member(2, Some(Verdict::Silent)), member(3, None)];
        let bytes = encode_records(&members);
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let (before, _) = decode_records(&bytes[..bit / 8]);
            assert!(members.starts_with(&before) && before.len() < members.len());
            assert_eq!(decode_records(&flipped).0, before);
        }
    }

    #[test]
    fn lines_saved_after_a_torn_tail_are_read() {
        let folder = tempfile::tempdir().unwrap();
        let bytes = encode_records(&[member(1, None), member(2, None)]);
        fs::write(folder.path().join(ROSTER), &bytes[..bytes.len() - 1]).unwrap();
        RosterFile::open(folder.path()).unwrap().0.save(&[member(3, None)]).unwrap();
        assert_eq!(RosterFile::open(folder.path()).unwrap().1, [member(1, None), member(3, None)]);
    }

    #[test]
    fn two_heads_cannot_share_a_folder() {
        let folder = tempfile::tempdir().unwrap();
        let _first = RosterFile::open(folder.path()).unwrap();
        assert_eq!(RosterFile::open(folder.path()).err().unwrap().kind(), io::ErrorKind::ResourceBusy);
    }
}
