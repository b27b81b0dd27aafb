//! What a worker may use of its machine or container, if nobody tells it.

use std::fs::read_to_string;
use std::path::Path;

use bytesize::{ByteSize, GIB};

/// A worker with few slots may have siblings on its machine, but it gets at least this much of what is there.
const LEAST_SHARE_BYTES: u64 = 4 * GIB;

/// This follows the process's affinity and its cgroup's quota.
pub fn cores() -> u64 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64)
}

pub fn default_memory(slots: Option<u32>) -> ByteSize {
    // SAFETY: it only reads settings.
    let [pages, page_bytes] = [libc::_SC_PHYS_PAGES, libc::_SC_PAGESIZE].map(|name| unsafe { libc::sysconf(name) });
    let installed = u64::try_from(pages).map_or(LEAST_SHARE_BYTES, |pages| pages * page_bytes as u64);
    ByteSize(share_of(cgroup_limit(Path::new("/")).map_or(installed, |limit| limit.min(installed)), cores(), slots))
}

/// A fifth is left to the system, and to the page cache from which outputs are served.
fn share_of(memory: u64, cores: u64, slots: Option<u32>) -> u64 {
    let usable = memory / 5 * 4;
    (usable / cores * slots.map_or(cores, u64::from)).max(LEAST_SHARE_BYTES).min(usable)
}

/// The lowest limit on memory of this process's cgroup and those above it, in either version of cgroups. A container may
/// see only its own, as the root.
fn cgroup_limit(root: &Path) -> Option<u64> {
    let of_hierarchy = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, file) = match controllers {
            "" => ("sys/fs/cgroup", "memory.max"),
            "memory" => ("sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            _ => return None,
        };
        let limit = |group| read_to_string(root.join(mount).join(group).join(file)).ok()?.trim().parse::<u64>().ok();
        Path::new(group).ancestors().filter_map(limit).min()
    };
    read_to_string(root.join("proc/self/cgroup")).ok()?.lines().filter_map(of_hierarchy).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limit_with(groups: &str, files: &[(&str, &str)]) -> Option<u64> {
        let root = tempfile::tempdir().unwrap();
        let limits = files.iter().map(|(name, text)| (format!("sys/fs/cgroup/{name}"), *text));
        for (name, text) in limits.chain([("proc/self/cgroup".into(), groups)]) {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{text}\n")).unwrap();
        }
        cgroup_limit(root.path())
    }

    #[test]
    fn the_lowest_limit_of_the_cgroups_counts() {
        assert_eq!(limit_with("0::/", &[("memory.max", "max")]), None);
        assert_eq!(limit_with("0::/", &[("memory.max", "700")]), Some(700));
        assert_eq!(limit_with("0::/a/b", &[("a/memory.max", "500"), ("a/b/memory.max", "900")]), Some(500));
        assert_eq!(limit_with("4:memory:/docker/1\n0::/", &[("memory/memory.limit_in_bytes", "300")]), Some(300));
    }

    #[test]
    fn memory_follows_the_machine_and_the_share_of_its_cores() {
        assert_eq!(share_of(60 * GIB, 12, None), 48 * GIB);
        assert_eq!(share_of(60 * GIB, 12, Some(3)), 12 * GIB);
        assert_eq!(share_of(60 * GIB, 12, Some(24)), 48 * GIB);
        assert_eq!(share_of(10 * GIB, 64, Some(2)), 4 * GIB);
        assert_eq!(share_of(5 * GIB / 2, 64, Some(2)), 2 * GIB);
    }
}
