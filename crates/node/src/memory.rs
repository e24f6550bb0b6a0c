//! How much memory there is: the machine's, or that of any control group that limits this process.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tenure_core::MemoryReading;

use crate::control_groups::{MOUNT, memberships, own_group};

/// If the kernel would kill the node along with a greedy task, this much more of each limit counts as used. The node
/// then acts at 80% of it, and not at 95%.
const GROUP_KILL_MARGIN_PERCENT: u64 = 15;

#[derive(Debug)]
pub struct Memory {
    /// Those with a limit.
    groups: Vec<Group>,
    /// The file that counts the kernel's kills, in the smallest group around this process that has one.
    kills: PathBuf,
    /// When a limit is reached, the kernel kills every process of the group, as Kubernetes has it do.
    pub is_killed_whole: bool,
}

/// A control group.
#[derive(Debug)]
struct Group {
    path: PathBuf,
    layout: &'static Layout,
}

/// Where one version of control groups keeps its figures.
#[derive(Debug)]
struct Layout {
    controller: &'static str,
    /// The lowest of these counts.
    limits: &'static [&'static str],
    usage: &'static str,
    caches: &'static [&'static str],
    kills: &'static str,
}

const LAYOUTS: [Layout; 2] = [
    Layout {
        controller: "",
        // Above `memory.high` the kernel kills nothing, but slows the whole group, the node too, almost to a stop.
        limits: &["memory.max", "memory.high"],
        usage: "memory.current",
        caches: &["inactive_file", "active_file", "slab_reclaimable"],
        kills: "memory.events",
    },
    Layout {
        controller: "memory",
        limits: &["memory.limit_in_bytes"],
        usage: "memory.usage_in_bytes",
        caches: &["total_inactive_file", "total_active_file"],
        kills: "memory.oom_control",
    },
];

impl Memory {
    pub fn discover() -> Self {
        let machine_bytes = machine().map_or(u64::MAX, |reading| reading.total_bytes);
        Self::within(Path::new(MOUNT), &memberships(), machine_bytes)
    }

    fn within(mount: &Path, memberships: &str, machine_bytes: u64) -> Self {
        let mut groups = enclosing_groups(mount, memberships);
        let kills = groups.iter().map(|group| group.path.join(group.layout.kills)).find(|path| path.exists());
        let is_set = |path| fs::read_to_string(path).is_ok_and(|it| it.trim() == "1");
        let is_killed_whole = groups.iter().any(|group| is_set(group.path.join("memory.oom.group")));
        groups.retain(|group| group.read().is_some_and(|reading| reading.total_bytes < machine_bytes));
        Self { groups, kills: kills.unwrap_or_else(|| "/proc/vmstat".into()), is_killed_whole }
    }

    /// How many processes the kernel has killed here for lack of memory.
    pub fn kernel_kills(&self) -> u64 {
        fs::read_to_string(&self.kills).ok().and_then(|text| field(&text, "oom_kill")).unwrap_or(0)
    }

    /// One reading for the machine, and one for each limit within it.
    pub fn readings(&self) -> Vec<MemoryReading> {
        machine().into_iter().chain(self.readings_of_groups()).collect()
    }

    fn readings_of_groups(&self) -> impl Iterator<Item = MemoryReading> {
        let margin_percent = if self.is_killed_whole { GROUP_KILL_MARGIN_PERCENT } else { 0 };
        self.groups.iter().filter_map(Group::read).map(move |it| MemoryReading {
            available_bytes: it.available_bytes.saturating_sub(it.total_bytes / 100 * margin_percent),
            ..it
        })
    }

    /// The tightest limit.
    pub fn total_bytes(&self) -> io::Result<u64> {
        let limits = self.readings().into_iter().map(|reading| reading.total_bytes);
        limits.min().ok_or_else(|| io::Error::other("/proc/meminfo is unreadable"))
    }
}

impl Group {
    fn read(&self) -> Option<MemoryReading> {
        let number = |file| fs::read_to_string(self.path.join(file)).ok()?.trim().parse::<u64>().ok();
        let total_bytes = self.layout.limits.iter().copied().filter_map(number).min()?;
        let stat = fs::read_to_string(self.path.join("memory.stat")).ok()?;
        let cached: u64 = self.layout.caches.iter().filter_map(|name| field(&stat, name)).sum();
        // Version 1 has one figure for the kernel's memory. Where that is large, it is nearly all the cache of names.
        let of_kernel = number("memory.kmem.usage_in_bytes").unwrap_or(0);
        let used = number(self.layout.usage)?.saturating_sub(cached + of_kernel);
        Some(MemoryReading { total_bytes, available_bytes: total_bytes.saturating_sub(used) })
    }
}

/// The bytes that a process has to itself: what is resident, less files and shared memory.
pub fn private_bytes(pid: u32) -> Option<u64> {
    Some(field(&fs::read_to_string(format!("/proc/{pid}/status")).ok()?, "RssAnon:")? * 1024)
}

/// As [`private_bytes`], with each page that forked processes share divided among them. It visits every page.
pub fn proportional_bytes(pid: u32) -> Option<u64> {
    Some(field(&fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?, "Pss_Anon:")? * 1024)
}

/// A process's share of the shared memory that it has mapped for itself, as with `mmap` or `multiprocessing`. The
/// store is left out, since killing a reader frees none of it. Pages are visited only if there is such a mapping.
pub fn shared_bytes(pid: u32) -> u64 {
    let read = |name| {
        fs::read(format!("/proc/{pid}/{name}")).map(|text| String::from_utf8_lossy(&text).into_owned())
    };
    if !read("maps").is_ok_and(|maps| maps.lines().any(is_own_shared_memory)) {
        return 0;
    }
    let (mut is_counted, mut bytes) = (false, 0);
    for line in read("smaps").unwrap_or_default().lines() {
        // Each mapping has its line from `maps`, and then its figures.
        if !line.split_whitespace().next().is_some_and(|word| word.ends_with(':')) {
            is_counted = is_own_shared_memory(line);
        } else if is_counted {
            bytes += field(line, "Pss:").unwrap_or(0) * 1024;
        }
    }
    bytes
}

/// For a line of `/proc/PID/maps`. The pages of other shared files are only cache.
fn is_own_shared_memory(mapping: &str) -> bool {
    const IN_MEMORY: [&str; 5] = ["/dev/zero", "/dev/shm/", "/memfd:", "/SYSV", "[anon_shmem:"];
    let mut words = mapping.split_whitespace();
    let (Some(access), Some(path)) = (words.nth(1), words.nth(3)) else { return false };
    access.ends_with('s')
        && IN_MEMORY.iter().any(|it| path.starts_with(it))
        && !path.starts_with("/memfd:tenure-")
}

fn machine() -> Option<MemoryReading> {
    let info = fs::read_to_string("/proc/meminfo").ok()?;
    let bytes = |name| Some(field(&info, name)? * 1024);
    Some(MemoryReading { total_bytes: bytes("MemTotal:")?, available_bytes: bytes("MemAvailable:")? })
}

/// A limit may be on any ancestor. In a container only the top one is mounted, which this finds too.
fn enclosing_groups(mount: &Path, memberships: &str) -> Vec<Group> {
    let mut groups = Vec::new();
    for layout in &LAYOUTS {
        for ancestor in own_group(memberships, layout.controller).into_iter().flat_map(Path::ancestors) {
            groups.push(Group { path: mount.join(layout.controller).join(ancestor), layout });
        }
    }
    groups
}

/// The number that follows `name` at the start of a line.
fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| {
        let mut words = line.split_whitespace();
        if words.next()? == name { words.next()?.parse().ok() } else { None }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn readings(memberships: &str, files: &[(&str, &str)]) -> Vec<MemoryReading> {
        let mount = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = mount.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        Memory::within(mount.path(), memberships, 1 << 40).readings_of_groups().collect()
    }

    #[test]
    fn a_group_that_the_kernel_would_kill_whole_is_given_a_margin() {
        for (is_whole, available_bytes) in [("0\n", 400), ("1\n", 250)] {
            let files = [
                ("memory.oom.group", is_whole),
                ("memory.max", "1000"),
                ("memory.current", "600"),
                ("memory.stat", "anon 600"),
            ];
            assert_eq!(readings("0::/\n", &files), [MemoryReading { total_bytes: 1000, available_bytes }]);
        }
    }

    #[test]
    fn an_ancestors_limit_counts_and_its_file_cache_is_available() {
        let files = [
            ("pod/app/memory.max", "max\n"),
            ("pod/memory.max", "1000\n"),
            ("pod/memory.current", "900\n"),
            ("pod/memory.stat", "anon 600\ninactive_file 200\nactive_file 100\n"),
        ];
        assert_eq!(
            readings("0::/pod/app\n", &files),
            [MemoryReading { total_bytes: 1000, available_bytes: 400 }]
        );
    }

    #[test]
    fn the_lower_of_the_hard_limit_and_the_throttling_limit_counts() {
        for (max, high) in [("max", "1000"), ("2000", "1000"), ("1000", "2000"), ("1000", "max")] {
            let files = [
                ("unit/memory.max", max),
                ("unit/memory.high", high),
                ("unit/memory.current", "1100"),
                ("unit/memory.stat", "anon 1100"),
            ];
            let found = readings("0::/unit\n", &files);
            assert_eq!(found, [MemoryReading { total_bytes: 1000, available_bytes: 0 }], "{max} and {high}");
        }
    }

    #[test]
    fn a_version_1_container_finds_its_limit_at_the_top() {
        let files = [
            ("memory/memory.limit_in_bytes", "1000\n"),
            ("memory/memory.usage_in_bytes", "500\n"),
            ("memory/memory.stat", "total_inactive_file 50\n"),
        ];
        let found = readings("5:cpu,cpuacct:/docker/a\n4:memory:/docker/a\n", &files);
        assert_eq!(found, [MemoryReading { total_bytes: 1000, available_bytes: 550 }]);
    }

    #[test]
    fn shared_memory_counts_unless_it_is_the_store_or_a_file_on_disk() {
        let counts =
            |access, path| is_own_shared_memory(&format!("7f00-7f10 {access} 00000000 00:01 42    {path}"));
        assert!(counts("rw-s", "/dev/zero (deleted)") && counts("rw-s", "/dev/shm/psm_1"));
        assert!(!counts("r--s", "/memfd:tenure-store (deleted)") && !counts("rw-s", "/data/curves.npy"));
        assert!(!counts("rw-p", "/dev/zero") && !counts("rw-p", ""));
    }

    #[test]
    fn this_process_has_private_memory_within_the_total() {
        let private = private_bytes(std::process::id()).unwrap();
        assert!(0 < private && private < Memory::discover().total_bytes().unwrap());
    }
}
