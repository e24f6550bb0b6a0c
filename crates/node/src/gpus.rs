//! The NVIDIA GPUs that this process may use.

use std::{env, fs};

/// How many `CUDA_VISIBLE_DEVICES` allows, if it is set.
pub(crate) fn allowed() -> Option<usize> {
    env::var("CUDA_VISIBLE_DEVICES").ok().as_deref().map(count_listed)
}

/// It counts the driver's device files. Asking the driver itself takes seconds, and hangs if a GPU is failing.
pub(crate) fn detect() -> usize {
    let is_gpu = |name: &str| name.strip_prefix("nvidia").is_some_and(|number| number.parse::<u32>().is_ok());
    let files = fs::read_dir("/dev").into_iter().flatten().flatten();
    match files.filter(|file| file.file_name().to_str().is_some_and(is_gpu)).count() {
        0 => 0,
        // The list may be the longer, since it can name several partitions of one GPU.
        present => allowed().unwrap_or(present),
    }
}

/// CUDA stops at the first entry that names no device, such as `-1`.
fn count_listed(list: &str) -> usize {
    let is_device = |it: &&str| it.parse::<u32>().is_ok() || it.starts_with("GPU-") || it.starts_with("MIG-");
    list.split(',').map(str::trim).take_while(is_device).count()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_list_ends_at_the_first_entry_that_names_no_device() {
        let lists = ["", "-1", "NoDevFiles", "5, 7", "0,-1,2", "GPU-8f6a,MIG-41b3"];
        assert_eq!(lists.map(super::count_listed), [0, 0, 0, 2, 1, 2]);
    }
}
