//! Writing a value into its extent. The disk is written on a thread of its own, so that a hang does not hold the writer.
//!
//! A write that has been given up may still land. So **its extent is not given back until that thread has ended.**

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;
use std::{io, thread};

use tenure_codec::{Digesting, Layout, Sink};
use tenure_core::timing::HICCUP;
use tenure_core::{Checksum, Digest, Extent};
use tenure_store::{Arena, Filler};

/// The disk's thread is given this much at a time.
const PIECE_BYTES: usize = 1 << 20;

/// Gives the value's checksum and digest, once the device has taken any bytes that go to it. If the disk does nothing
/// for as long as `patience`, it fails, and takes the `room` to drop it when the disk has answered.
pub fn write<Room: Send + 'static>(
    arena: &Arena,
    (layout, digesting): (&Layout<'_>, Digesting),
    extent: Extent,
    room: &mut Option<Room>,
    patience: Duration,
    is_driver: bool,
) -> io::Result<(Checksum, Option<Digest>)> {
    let (keep, kept) = mpsc::channel();
    // A process that can start no thread must still write.
    let Some(mut sink) =
        extent.is_on_disk().then(|| DiskSink::start(arena, extent, kept, patience)).flatten()
    else {
        let mut sink = StoreSink { filler: arena.fill(extent), is_driver };
        return arena.write_through(extent, || {
            layout.write(digesting, &mut sink).map(|it| (sink.filler.finish(), it))
        });
    };
    let written = layout.write(digesting, &mut sink).and_then(|meaning| Ok((sink.finish()?, meaning)));
    if sink.is_abandoned {
        let _ = keep.send(room.take());
    } else {
        // Python warns of a fork while there are other threads.
        sink.thread.join().expect("the thread that writes does not panic");
    }
    written
}

struct StoreSink {
    filler: Filler,
    /// A whole job waits for its driver. A worker has one CPU, and the others are for other tasks.
    is_driver: bool,
}

impl Sink for StoreSink {
    type Error = io::Error;

    fn append(&mut self, bytes: &[u8], inspect: impl FnMut(&[u8])) -> io::Result<()> {
        if self.is_driver {
            self.filler.append_in_parallel(bytes, inspect)
        } else {
            self.filler.append_and_inspect(bytes, inspect)
        }
    }
}

struct DiskSink<'a> {
    arena: &'a Arena,
    /// `None` ends the value.
    pieces: Sender<Option<Vec<u8>>>,
    /// One for each of those, and the last has the checksum. The thread ends with an error.
    answers: Receiver<io::Result<Option<Checksum>>>,
    thread: thread::JoinHandle<()>,
    patience: Duration,
    is_abandoned: bool,
}

impl<'a> DiskSink<'a> {
    fn start(
        arena: &'a Arena,
        extent: Extent,
        kept: impl Send + 'static,
        patience: Duration,
    ) -> Option<Self> {
        let ((pieces, queued), (answer, answers)) = (mpsc::channel::<Option<Vec<u8>>>(), mpsc::channel());
        let own_arena = arena.clone();
        let work = move || {
            let written = own_arena.write_through(extent, || {
                let mut filler = own_arena.fill(extent);
                while let Some(piece) = queued.recv().map_err(io::Error::other)? {
                    filler.append(&piece)?;
                    let _ = answer.send(Ok(None));
                }
                Ok((filler.finish(), ()))
            });
            let _ = answer.send(written.map(|(checksum, ())| Some(checksum)));
            drop(kept);
        };
        let thread = thread::Builder::new().name("tenure-write".into()).spawn(work).ok()?;
        Some(Self { arena, pieces, answers, thread, patience, is_abandoned: false })
    }

    fn finish(&mut self) -> io::Result<Checksum> {
        Ok(self.send(None)?.expect("the last answer has the checksum"))
    }

    /// It counts short waits, so a pause of the process is only one.
    fn send(&mut self, piece: Option<Vec<u8>>) -> io::Result<Option<Checksum>> {
        let _ = self.pieces.send(piece);
        let (mut call, mut waited) = (None, Duration::ZERO);
        while waited < self.patience {
            match self.answers.recv_timeout(HICCUP) {
                Err(RecvTimeoutError::Timeout) => {
                    let earlier = std::mem::replace(&mut call, self.arena.oldest_disk_call());
                    waited = if earlier == call { waited + HICCUP } else { Duration::ZERO };
                }
                answer => return answer.map_err(io::Error::other)?,
            }
        }
        self.is_abandoned = true;
        Err(io::Error::new(io::ErrorKind::TimedOut, format!("it has not answered for {waited:?}")))
    }
}

impl Sink for DiskSink<'_> {
    type Error = io::Error;

    fn append(&mut self, bytes: &[u8], mut inspect: impl FnMut(&[u8])) -> io::Result<()> {
        bytes.chunks(PIECE_BYTES).try_for_each(|piece| {
            // Another thread may be changing `bytes`, so they are read only once.
            let snapshot = piece.to_vec();
            inspect(&snapshot);
            self.send(Some(snapshot)).map(drop)
        })
    }
}
