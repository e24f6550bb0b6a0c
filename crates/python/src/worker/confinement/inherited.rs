//! What a worker had open or mapped before it was confined, through which it could still change a file.

use std::collections::BTreeSet;
use std::fs::{self, Metadata};
use std::io;
use std::os::fd::RawFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};

/// How `/proc` begins the names of the store, the turnstile and the crash log.
const OWN_MEMORY: &str = "/memfd:tenure-";

/// Each is a device and an inode, since a task may put a file of its own at any descriptor's number.
pub struct OwnFiles(Vec<(u64, u64)>);

#[derive(Default)]
pub struct BarredDescriptors {
    /// Those that may not be written to, duplicated, or mapped as shared.
    pub writing: BTreeSet<u32>,
    /// Those of them that may not be read either. A read from a pipe or a socket takes the bytes from other readers.
    pub reading: BTreeSet<u32>,
}

impl BarredDescriptors {
    pub fn includes(&self, other: &Self) -> bool {
        self.writing.is_superset(&other.writing) && self.reading.is_superset(&other.reading)
    }
}

impl OwnFiles {
    pub fn new(descriptors: impl IntoIterator<Item = RawFd>) -> io::Result<Self> {
        let files = descriptors.into_iter().map(|it| fs::metadata(format!("/proc/self/fd/{it}")));
        files.map(|file| Ok(identity(&file?))).collect::<io::Result<_>>().map(Self)
    }

    pub fn barred_descriptors(&self, may_append: bool) -> io::Result<BarredDescriptors> {
        let mut barred = BarredDescriptors::default();
        for entry in fs::read_dir("/proc/self/fd")? {
            let descriptor = entry?.file_name().to_string_lossy().parse().map_err(io::Error::other)?;
            match self.classify(descriptor, may_append, &mut barred) {
                // Another thread has closed it.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                outcome => outcome?,
            }
        }
        Ok(barred)
    }

    fn classify(&self, descriptor: u32, may_append: bool, barred: &mut BarredDescriptors) -> io::Result<()> {
        let link = format!("/proc/self/fd/{descriptor}");
        let (file, path) = (fs::metadata(&link)?, fs::read_link(&link)?);
        let name = path.to_string_lossy();
        // The last kind, such as an eventfd, is how a library's threads wake each other.
        let is_harmless =
            name == "/dev/null" || name.starts_with(OWN_MEMORY) || name.starts_with("anon_inode:");
        if is_harmless || self.0.contains(&identity(&file)) {
            return Ok(());
        }
        let flags = flags_of(descriptor)?;
        let only_reads = flags & libc::O_ACCMODE == libc::O_RDONLY;
        let only_appends = flags & (libc::O_ACCMODE | libc::O_APPEND) == libc::O_WRONLY | libc::O_APPEND;
        let is_stream = file.file_type().is_socket() || file.file_type().is_fifo();
        barred.reading.extend(is_stream.then_some(descriptor));
        barred
            .writing
            .extend((is_stream || !(only_reads || (may_append && only_appends))).then_some(descriptor));
        Ok(())
    }
}

/// Whether some shared mapping is writable, or could be made so. A write through one needs no system call.
pub fn has_shared_mapping() -> io::Result<bool> {
    let mut is_own = false;
    for line in String::from_utf8_lossy(&fs::read("/proc/self/smaps")?).lines() {
        is_own |= line.contains(OWN_MEMORY);
        // This is the last line of each mapping. The kernel gives `sh` only to those of a file that was open for writing.
        if let Some(flags) = line.strip_prefix("VmFlags:")
            && !std::mem::take(&mut is_own)
            && flags.split(' ').any(|flag| flag == "sh")
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn identity(file: &Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

fn flags_of(descriptor: u32) -> io::Result<i32> {
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{descriptor}"))?;
    let flags = info.lines().find_map(|line| line.strip_prefix("flags:")).unwrap_or_default();
    i32::from_str_radix(flags.trim(), 8).map_err(io::Error::other)
}
