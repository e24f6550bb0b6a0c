//! `PAGEMAP_SCAN`, which lists the pages of one category. It came with Linux 6.7.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;

use super::Ranges;

const PAGEMAP_SCAN: libc::Ioctl = 0xC060_6610;
pub const PAGE_IS_WRITTEN: usize = 1 << 1;
pub const PAGE_IS_PFNZERO: usize = 1 << 5;

pub fn scan(pagemap: &File, ranges: &Ranges, category: usize, flags: usize) -> Option<Ranges> {
    let (mut pages, mut found) = (Ranges::new(), [[0usize; 3]; 128]);
    for Range { mut start, end } in ranges.iter().cloned() {
        while start < end {
            let (output, room) = (found.as_mut_ptr().expose_provenance(), found.len());
            let mut request = [96, flags, start, end, 0, output, room, 0, 0, category, 0, category];
            // SAFETY: the request is a `struct pm_scan_arg`, and `found` has room for that many regions.
            let count = unsafe { libc::ioctl(pagemap.as_raw_fd(), PAGEMAP_SCAN, request.as_mut_ptr()) };
            pages.extend(found.get(..usize::try_from(count).ok()?)?.iter().map(|it| it[0]..it[1]));
            start = Some(request[4]).filter(|&reached| reached > start)?;
        }
    }
    Some(pages)
}
