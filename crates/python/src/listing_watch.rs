//! Tells whether any process of this machine has listed a folder, in whatever language.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use parking_lot::Mutex;
use pyo3::prelude::*;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

/// Closing an inotify instance takes milliseconds, so idle ones are kept. Each is paired with the process that made it,
/// because a forked child would share its queue.
static IDLE: Mutex<Vec<(u32, OwnedFd)>> = Mutex::new(Vec::new());

/// It reports nothing where the kernel refuses inotify.
#[pyclass(module = "tenure._native")]
pub struct ListingWatch {
    process: u32,
    inotify: Option<OwnedFd>,
    folders: Vec<(i32, PathBuf)>,
}

#[pymethods]
impl ListingWatch {
    #[new]
    fn new() -> Self {
        let process = std::process::id();
        let idle = IDLE.lock().pop_if(|(maker, _)| *maker == process).map(|(_, inotify)| inotify);
        let inotify = idle.or_else(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok());
        Self { process, inotify, folders: Vec::new() }
    }

    fn add(&mut self, folder: PathBuf) {
        if let Some(inotify) = &self.inotify
            && let Ok(watch) = inotify::add_watch(inotify, &folder, WatchFlags::ACCESS)
        {
            self.folders.push((watch, folder));
        }
    }

    /// Ends the watch, and returns the folders that have been listed since they were added.
    fn finish(&mut self) -> Vec<PathBuf> {
        let Some(inotify) = self.inotify.take().filter(|_| self.process == std::process::id()) else {
            return Vec::new();
        };
        // In reverse, so that an earlier folder is watched for the whole time that a later one is.
        for (watch, _) in self.folders.iter().rev() {
            _ = inotify::remove_watch(&inotify, *watch); // It fails if the folder is gone.
        }
        let (mut listed, mut buffer) = (Vec::new(), [MaybeUninit::uninit(); 4096]);
        let mut reader = inotify::Reader::new(&inotify, &mut buffer);
        while let Ok(event) = reader.next() {
            // An event with a name is about an entry of the folder.
            if event.events().contains(inotify::ReadFlags::ACCESS) && event.file_name().is_none() {
                listed.extend(self.folders.extract_if(.., |(it, _)| *it == event.wd()).map(|(_, it)| it));
            }
        }
        IDLE.lock().push((self.process, inotify));
        listed
    }
}
