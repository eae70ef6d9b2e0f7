//! Checks passwords without stalling the loop.
//!
//! A hash takes tens of milliseconds by design, so 5,000 workers that reconnect at once must not
//! cost 5,000 of them. Attempts with the same name and password share one hash, run on a thread,
//! and its verdict is remembered under a salted digest. Only new guesses are slow.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::sync::mpsc;
use std::{io, thread};

use argon2::{Argon2, PasswordHash, PasswordHasher, PasswordVerifier};
use cluster::{Role, User};
use gateway::Verdict;
use sha2::{Digest, Sha256};

use crate::Wake;

/// Different guesses that may wait for the thread: in all, and from one address, so that one
/// guessing host cannot keep out a user's first login.
const GUESSES_MAX: usize = 64;
const GUESSES_FROM_ONE_ADDRESS_MAX: usize = 8;
const WRONG_GUESSES_MAX: usize = 1024;

/// Stands for a name and a password. The salt is secret, so comparing these leaks nothing.
type Guess = [u8; 32];

pub struct Passwords {
    users: Vec<User>,
    salt: [u8; 32],
    right: HashMap<Guess, Role>,
    wrong: HashSet<Guess>,
    waiting: HashMap<Guess, Waiting>,
    jobs: mpsc::Sender<Job>,
    results: mpsc::Receiver<(Guess, bool)>,
}

struct Waiting {
    from: IpAddr,
    /// None for an unknown name.
    user: Option<User>,
    clients: Vec<u64>,
}

struct Job {
    guess: Guess,
    password: Vec<u8>,
    hash: String,
}

/// A new hash for a `[[user]]` table.
pub fn hash_password(password: &[u8]) -> anyhow::Result<String> {
    Ok(Argon2::default().hash_password(password)?.to_string())
}

impl Passwords {
    pub fn new(users: &[User], wake: Wake) -> anyhow::Result<Passwords> {
        let (jobs, job_queue) = mpsc::channel();
        let (result_queue, results) = mpsc::channel();
        spawn_hasher(job_queue, result_queue, wake)?;
        let (none, salt, right, wrong, waiting) = Default::default();
        let mut passwords = Passwords { users: none, salt, right, wrong, waiting, jobs, results };
        passwords.salt = rand::random();
        passwords.set_users(users)?;
        Ok(passwords)
    }

    pub fn set_users(&mut self, users: &[User]) -> anyhow::Result<()> {
        for user in users {
            anyhow::ensure!(
                PasswordHash::new(&user.password_hash).is_ok_and(|hash| hash.hash.is_some()),
                "the password_hash of {} is damaged; make one with `waybill hash-password`",
                user.name
            );
        }
        if self.users != users {
            self.users = users.to_vec();
            self.right.clear();
            self.wrong.clear();
        }
        Ok(())
    }

    /// The verdict if it is known; otherwise it comes from [`Self::poll`].
    pub fn check(
        &mut self,
        client: u64,
        from: IpAddr,
        name: &[u8],
        password: &[u8],
    ) -> Option<Verdict> {
        // An unknown name is tried against some other hash, so that it takes as long.
        let Some(user) = self.user(name).or(self.users.first()) else {
            return Some(Verdict::Denied);
        };
        let guess = self.digest(&[name, password, user.password_hash.as_bytes()]);
        if let Some(&role) = self.right.get(&guess) {
            return Some(Verdict::Granted(role));
        } else if self.wrong.contains(&guess) {
            return Some(Verdict::Denied);
        }
        if !self.waiting.contains_key(&guess) {
            let from_there = self.waiting.values().filter(|waiting| waiting.from == from).count();
            if self.waiting.len() >= GUESSES_MAX || from_there >= GUESSES_FROM_ONE_ADDRESS_MAX {
                return Some(Verdict::Busy);
            }
            let job = Job { guess, password: password.to_vec(), hash: user.password_hash.clone() };
            self.jobs.send(job).expect("the thread lives as long as this sender");
        }
        let first = Waiting { from, user: self.user(name).cloned(), clients: Vec::new() };
        self.waiting.entry(guess).or_insert(first).clients.push(client);
        None
    }

    /// A finished hash: its verdict, and the clients that waited for it.
    pub fn poll(&mut self) -> Option<(Verdict, Vec<u64>)> {
        if self.waiting.is_empty() {
            return None;
        }
        let (guess, matched) = self.results.try_recv().ok()?;
        let Waiting { from, user, clients } = self.waiting.remove(&guess)?;
        if user.as_ref().is_some_and(|user| !self.users.contains(user)) {
            // The user was changed or removed while the hash ran.
            return Some((Verdict::Busy, clients));
        }
        if let Some(role) = user.as_ref().filter(|_| matched).map(|user| user.role) {
            self.right.insert(guess, role);
            return Some((Verdict::Granted(role), clients));
        }
        // An unknown name is not logged: it may be a password typed in the wrong place.
        tracing::warn!(%from, user = user.map(|user| user.name), "wrong password");
        if self.wrong.len() >= WRONG_GUESSES_MAX {
            self.wrong.clear();
        }
        self.wrong.insert(guess);
        Some((Verdict::Denied, clients))
    }

    fn user(&self, name: &[u8]) -> Option<&User> {
        self.users.iter().find(|user| user.name.as_bytes() == name)
    }

    fn digest(&self, parts: &[&[u8]]) -> Guess {
        let mut digest = Sha256::new_with_prefix(self.salt);
        for part in parts {
            digest.update(part.len().to_le_bytes());
            digest.update(part);
        }
        digest.finalize().into()
    }
}

fn spawn_hasher(
    jobs: mpsc::Receiver<Job>,
    results: mpsc::Sender<(Guess, bool)>,
    wake: Wake,
) -> io::Result<()> {
    thread::Builder::new().name("passwords".into()).spawn(move || {
        for Job { guess, password, hash } in jobs {
            let verify = |hash| Argon2::default().verify_password(&password, &hash).is_ok();
            let _ = results.send((guess, PasswordHash::new(&hash).is_ok_and(verify)));
            wake();
        }
    })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::Arc;

    use super::*;

    const HERE: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
    const GRANTED: Verdict = Verdict::Granted(Role::ReadWrite);

    fn app(password: &[u8]) -> [User; 1] {
        let password_hash = hash_password(password).unwrap();
        [User { name: "app".into(), role: Role::ReadWrite, password_hash }]
    }

    fn start() -> (Passwords, mpsc::Receiver<()>) {
        let (sender, hashed) = mpsc::channel();
        let wake = Arc::new(move || _ = sender.send(()));
        (Passwords::new(&app(b"right"), wake).unwrap(), hashed)
    }

    #[test]
    fn a_crowd_costs_one_hash() {
        let (mut passwords, hashed) = start();
        for (password, verdict) in [(b"right", GRANTED), (b"wrong", Verdict::Denied)] {
            assert!((0..5000).all(|id| passwords.check(id, HERE, b"app", password).is_none()));
            hashed.recv().unwrap();
            assert_eq!(passwords.poll(), Some((verdict, (0..5000).collect())));
            assert_eq!(passwords.check(0, HERE, b"app", password), Some(verdict));
        }
    }

    #[test]
    fn an_unknown_name_is_denied_even_with_a_known_password() {
        let (mut passwords, hashed) = start();
        assert_eq!(passwords.check(1, HERE, b"nobody", b"right"), None);
        hashed.recv().unwrap();
        assert_eq!(passwords.poll(), Some((Verdict::Denied, vec![1])));
    }

    #[test]
    fn one_guessing_host_does_not_keep_out_another() {
        let (mut passwords, _hashed) = start();
        let guesses = (0..100).map(|guess| passwords.check(0, HERE, b"app", &[guess]));
        assert_eq!(guesses.filter(Option::is_none).count(), GUESSES_FROM_ONE_ADDRESS_MAX);
        assert_eq!(passwords.check(1, [10, 0, 0, 1].into(), b"app", b"right"), None);
    }

    #[test]
    fn a_changed_password_stops_working_even_if_its_hash_was_running() {
        let (mut passwords, hashed) = start();
        passwords.check(1, HERE, b"app", b"right");
        passwords.set_users(&app(b"new")).unwrap();
        hashed.recv().unwrap();
        assert_eq!(passwords.poll(), Some((Verdict::Busy, vec![1])));
        assert_eq!(passwords.check(2, HERE, b"app", b"right"), None);
        hashed.recv().unwrap();
        assert_eq!(passwords.poll(), Some((Verdict::Denied, vec![2])));
    }
}
