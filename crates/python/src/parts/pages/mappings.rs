//! The memory that this process has mapped, by `/proc/self/maps`.

use std::fs;

use super::Ranges;

#[derive(Default)]
pub struct Mappings {
    /// Writable memory that belongs to no file, and that no other process can write to unseen.
    pub private: Ranges,
    /// Shared memory, and the files that have no code.
    pub of_data_files: Ranges,
}

impl Mappings {
    /// `None` if the process has mapped a device or a ring of the kernel's, which may write to memory with no page fault.
    /// So may a network card, for MPI.
    pub fn read() -> Option<Self> {
        let (maps, mut found) = (fs::read("/proc/self/maps").ok()?, Self::default());
        let (maps, mut files, mut with_code) = (String::from_utf8_lossy(&maps), Vec::new(), Vec::new());
        for line in maps.lines() {
            let mut fields = line.split_ascii_whitespace();
            let (addresses, access, inode) = (fields.next()?, fields.next()?, fields.nth(2)?);
            let file = fields.next().unwrap_or_default();
            let is_device =
                file.starts_with("/dev/") && !file.starts_with("/dev/shm/") && file != "/dev/zero";
            if is_device || file.starts_with("anon_inode:") || file == "/[aio]" || file.contains("/libmpi") {
                return None;
            }
            let (start, end) = addresses.split_once('-')?;
            let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
            match (access, inode) {
                ("rw-p", "0") => found.private.push(range),
                (_, "0") => {}
                _ if access.contains('x') => with_code.push(inode),
                _ => files.push((inode, range)),
            }
        }
        found.of_data_files.extend(files.into_iter().filter(|it| !with_code.contains(&it.0)).map(|it| it.1));
        Some(found)
    }
}
