//! Divides the machine's cores among the server, the other nodes and the load.

use std::fmt;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Some cores, and at least one.
#[derive(Clone, Debug, PartialEq)]
pub struct Group(Vec<usize>);

#[derive(Clone, Debug, PartialEq)]
pub struct Cores {
    pub server: Group,
    /// The region's other node, which is the server's witness.
    neighbour: Group,
    /// The other regions' nodes, and the proxies between the regions.
    pub far: Group,
    pub load: Group,
}

impl Group {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn each(&self) -> impl Iterator<Item = Group> {
        self.0.iter().map(|&core| Group(vec![core]))
    }

    /// Confines this thread to them, and whatever it starts.
    pub fn take(&self) -> Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set).with_context(|| format!("cannot run on the cores {self}"))
    }
}

impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(usize::to_string)).join(","))
    }
}

impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Cores> {
        let group = |range: &str| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (first, last): (usize, usize) = (first.parse()?, last.parse()?);
            ensure!(first <= last && last < CpuSet::MAX_CPU, "{range} is no range of cores");
            Ok(Group(Vec::from_iter(first..=last)))
        };
        let groups = Result::<Vec<_>>::from_iter(text.split('/').map(group))?;
        let Ok([server, neighbour, far, load]) = <[Group; 4]>::try_from(groups) else {
            bail!("give four ranges, such as 0-7/8-11/12-21/22-31")
        };
        Ok(Cores { server, neighbour, far, load })
    }
}

impl Cores {
    pub fn of_this_process() -> Result<Cores> {
        let set = sched_getaffinity(None)?;
        Ok(Cores::divide(&Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&it| set.is_set(it)))))
    }

    /// Groups share a core only where there are too few.
    fn divide(all: &[usize]) -> Cores {
        let [server, neighbour, far, load] = [(0, 8), (8, 12), (12, 22), (22, 32)].map(|range| {
            let [start, end] = [range.0, range.1].map(|it| it * all.len() / 32);
            Group(all[start..end.max(start + 1)].to_vec())
        });
        Cores { server, neighbour, far, load }
    }

    /// Writes a script that runs each node on its cores. The server's peers pace themselves as on machines of its size.
    pub fn write_launcher(&self, folder: &Path, program: &Path) -> Result<PathBuf> {
        let program = shlex::try_quote(program.to_str().context("the program's path is no text")?)?;
        let (Cores { server, neighbour, .. }, count) = (self, self.server.count());
        let script = format!(
            r#"#!/bin/sh
case "$* " in
"node "*" us-east-0 "*) unset WAYBILL_CORES; exec taskset -c {server} {program} "$@";;
"node "*" us-east-1 "*) unset WAYBILL_CORES; exec taskset -c {neighbour} {program} "$@";;
"node "*"-0 "*) export WAYBILL_CORES={count};;
esac
exec {program} "$@"
"#
        );
        let path = folder.join("node");
        fs::write(&path, script)?;
        fs::set_permissions(&path, Permissions::from_mode(0o755))?;
        Ok(path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_machine_is_divided_in_the_same_proportions() {
        let divide = |count| Cores::divide(&Vec::from_iter(0..count));
        assert_eq!(divide(32), "0-7/8-11/12-21/22-31".parse().unwrap());
        assert_eq!(divide(2), "0/0/0/1".parse().unwrap());
        assert!(["0-7/8", "3-1/4/5/6", "a/b/c/d"].iter().all(|it| it.parse::<Cores>().is_err()));
    }
}
