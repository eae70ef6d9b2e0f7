//! Fills a cluster of the released program, and kills it under load.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, thread};

use lab::Client;
use resp::Reply;
use serde::{Deserialize, Serialize};

use super::super::rig::succeeds;
use super::site::Site;
use super::{EXPIRY, UPLOAD_BYTES, fourth_level, later_levels, pipelined, today, unclaimed};
use crate::common::{call, eventually, text};

/// What the released program told its clients.
#[derive(Default, Serialize, Deserialize)]
pub struct Told {
    /// How many keys `key:N` there are. The odd ones expire.
    pub keys: usize,
    /// When they had been written, in Unix milliseconds.
    pub date: i64,
    /// The ledger's entries for the list `abandoned`, from before the backup.
    pub abandoned: BTreeSet<String>,
    /// The jobs whose pushes and pops were answered, after the backup.
    pub pushed: BTreeSet<String>,
    pub popped: BTreeSet<String>,
    pub uploads: usize,
    /// How many bookings were answered, after the backup. Earlier levels than 4 make none.
    #[serde(default)]
    pub booked: usize,
    /// A date at which the archive has all that the backup has.
    pub archived: Option<String>,
}

const EVERY_KIND: &str = "HSET hash field 1; SADD set member; ZADD due 5 later; XADD stream 7-1 f v; \
    SCRIPT LOAD return(7); RPUSH scheduled unseen; SELECT 3; SET other 3; SELECT 0";

/// Leaves `data`, `backup`, `told.json` and, from level 2, `archive` in the site's folder.
pub fn run_and_kill(site: &mut Site, released: &str, keys: usize) {
    for node in site.nodes() {
        succeeds(site.command(released, &format!("form --name n{node}")));
    }
    site.start(released, &site.nodes());
    let client = &mut site.client(0);
    let mut told = fill(site, keys);
    let is_fourth = site.shape.level >= 4;
    if is_fourth {
        fourth_level::fill(client);
    }
    if site.shape.level >= 2 {
        later_levels::fill(client);
        told.archived = Some(later_levels::await_archive(site, released));
    }
    let told = Mutex::new(told);
    succeeds(site.command(released, "backup --name n0 --to backup"));
    assert_eq!(call(client, "WB.ONCE first INCR counter"), Reply::Integer(1));
    if site.shape.shards > 1 {
        assert_eq!(call(client, &format!("WB.MOVE START 0 1 0-4000 PACE {}", keys / 2)), Reply::OK);
    }
    thread::scope(|scope| {
        for node in site.nodes() {
            let (told, mut worker, mut waiter) = (&told, site.client(node), site.client(node));
            scope.spawn(move || work(&mut worker, node, told));
            scope.spawn(move || waiter.call(&["BLPOP", "idle", "0"]));
        }
        scope.spawn(|| upload(client, &told));
        if is_fourth {
            let (told, clients) = (&told, [0, 3].map(|node| site.client(node)));
            scope.spawn(move || fourth_level::book(clients, told));
        }
        let is_enough = |told: &Told| {
            told.pushed.len() >= 600 && told.uploads >= 10 && (told.booked >= 10 || !is_fourth)
        };
        eventually("enough load", || is_enough(&told.lock().unwrap()).then_some(()));
        // The last region goes on appending envelopes, which it alone has and cannot apply.
        let (majority, rest) = site.majority_and_rest();
        site.kill(&majority);
        thread::sleep(Duration::from_millis(100));
        site.kill(&rest);
    });
    fs::write(site.path("told.json"), serde_json::to_vec(&told).unwrap()).unwrap();
}

fn fill(site: &Site, keys: usize) -> Told {
    let client = &mut site.client(0);
    pipelined(client, keys, |key| match key % 2 {
        0 => format!("SET key:{key} {key}"),
        _ => format!("SET key:{key} {key} PXAT {EXPIRY}"),
    });
    EVERY_KIND.split("; ").for_each(|line| assert!(!call(client, line).is_error(), "{line}"));
    let send = |command: &[&str]| {
        let mut worker = site.client(0);
        worker.queue(command);
        worker.flush().unwrap();
        worker
    };
    for job in 0..20 {
        call(client, &format!("RPUSH abandoned {job}"));
    }
    let mut workers = Vec::from_iter((0..20).map(|_| send(&["LPOP", "abandoned"])));
    workers.push(send(&["EVAL", "return(redis.call('lpop',KEYS[1]))", "1", "scheduled"]));
    eventually("the pops", || {
        (call(client, "EXISTS abandoned scheduled") == Reply::Integer(0)).then_some(())
    });
    // They end with their replies unread.
    drop(workers);
    eventually("the script's item", || unclaimed(client, "scheduled").pop_first());
    let abandoned = unclaimed(client, "abandoned");
    assert!(!abandoned.is_empty());
    Told { keys, date: today(), abandoned, ..Told::default() }
}

/// Pushes two jobs for each that it pops, in a slot that is moving, until its node dies.
fn work(client: &mut Client, node: usize, told: &Mutex<Told>) -> Option<()> {
    (0..).try_for_each(|number| {
        let job = format!("{node}-{number}");
        client.call(&["SET", &format!("brief:{node}"), "1", "PX", "1500"]).ok()?;
        if let Reply::Integer(_) = client.call(&["RPUSH", "{b}jobs", &job]).ok()? {
            told.lock().unwrap().pushed.insert(job);
        }
        if number % 2 == 1
            && let job @ Reply::Bulk(_) = client.call(&["LPOP", "{b}jobs"]).ok()?
        {
            told.lock().unwrap().popped.insert(text(&job));
        }
        Some(())
    })
}

/// Overwrites a value that travels in fragments. It begins with its number.
fn upload(client: &mut Client, told: &Mutex<Told>) -> Option<()> {
    (1..).try_for_each(|number| {
        let value = format!("{number:08}") + &"x".repeat(UPLOAD_BYTES - 8);
        if client.call(&["SET", "large", &value]).ok()? == Reply::OK {
            told.lock().unwrap().uploads = number;
        }
        Some(())
    })
}
