//! Builds and steers `shim.c`, which breaks a production node's disk and clock from outside.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};

const LAUNCHER: &str = r#"#!/bin/sh
# Run as: node.sh VERB --name NODE ...
here=${0%/*}
CHECK_CONTROL=$here/$3 LD_PRELOAD=$here/shim.so exec "$here/waybill" "$@"
"#;

/// The fields of a node's control file, in the order of `struct control`.
#[derive(Clone, Copy)]
pub enum Knob {
    Disk,
    SyncDelayMicros,
    PowerIsOff,
    ClockOffsetMicros,
    MonotonicOffsetMicros,
    /// Its connections come from the address 127.1.0.0 plus this, so that the proxies can tell them from others.
    PeerPort,
    /// Counted by the shim, to show that a fault was felt.
    CallsStruck,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    Sound,
    /// Each sync is delayed.
    Slow,
    /// Files cannot grow.
    Full,
    /// Nor can they be overwritten, as on a full copy-on-write file system.
    Exhausted,
    /// Writes are dropped, and the next sync fails.
    Failing,
    /// No write or sync returns.
    Hung,
}

pub struct Shim {
    dir: PathBuf,
}

impl Shim {
    pub fn build(dir: &Path, program: &Path) -> Result<Shim> {
        ensure!(cfg!(target_os = "linux"), "it works only on Linux");
        fs::create_dir_all(dir)?;
        let shim = Shim { dir: dir.canonicalize()? };
        fs::write(shim.launcher(), LAUNCHER)?;
        fs::set_permissions(shim.launcher(), fs::Permissions::from_mode(0o755))?;
        fs::write(dir.join("shim.c"), include_str!("shim.c"))?;
        let mut compiler = Command::new("cc");
        compiler.args(["-O2", "-shared", "-fPIC", "-o", "shim.so", "shim.c", "-ldl"]);
        let output = compiler.current_dir(dir).output().context("cannot run cc")?;
        ensure!(output.status.success(), "cc failed: {}", String::from_utf8_lossy(&output.stderr));
        if shim.bare_program().is_symlink() {
            fs::remove_file(shim.bare_program())?;
        }
        std::os::unix::fs::symlink(program.canonicalize()?, shim.bare_program())?;
        Ok(shim)
    }

    /// The shim of which this program is the [`Shim::launcher`], if it is one.
    pub(super) fn of(program: &Path) -> Option<Shim> {
        let shim = Shim { dir: program.parent()?.into() };
        (shim.launcher() == program && shim.dir.join("shim.so").exists()).then_some(shim)
    }

    /// Call it before each start of the node. Any faults from before stay in force.
    pub(super) fn prepare(&self, node: &str, peer_port: u16) -> Result<()> {
        let control = File::options().create(true).append(true).open(self.dir.join(node))?;
        control.set_len(8 * (Knob::CallsStruck as u64 + 1))?;
        self.set(node, Knob::PeerPort, peer_port.into())
    }

    /// A program that runs `waybill` with the shim loaded.
    pub fn launcher(&self) -> PathBuf {
        self.dir.join("node.sh")
    }

    pub fn bare_program(&self) -> PathBuf {
        self.dir.join("waybill")
    }

    pub fn set(&self, node: &str, knob: Knob, value: i64) -> Result<()> {
        let control = File::options().write(true).open(self.dir.join(node))?;
        Ok(control.write_all_at(&value.to_ne_bytes(), 8 * knob as u64)?)
    }

    pub fn get(&self, node: &str, knob: Knob) -> Result<i64> {
        let mut value = [0; 8];
        File::open(self.dir.join(node))?.read_exact_at(&mut value, 8 * knob as u64)?;
        Ok(i64::from_ne_bytes(value))
    }
}
