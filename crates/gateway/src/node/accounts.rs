//! What each user has done through this gateway.

use std::ops::{Index, IndexMut};

use bytes::Bytes;

/// The counts since the gateway began.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Account {
    pub user: Bytes,
    pub commands: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    /// See [`wire::billing`].
    pub work: u64,
    /// The commands that have had to wait for its share of work.
    pub slowed: u64,
    /// Those that the gateway has answered with `TRYAGAIN` or `OOM`, for any reason.
    pub refused: u64,
}

/// Names an account in one gateway. The default is that of the connections that have not logged in.
#[derive(Clone, Copy, Default)]
pub struct AccountId(u32);

/// Only a user of some cluster file can log in, so those files bound the number of accounts.
pub struct Accounts(Vec<Account>);

impl Default for Accounts {
    fn default() -> Accounts {
        Accounts(vec![Account::default()])
    }
}

impl Accounts {
    pub fn open(&mut self, user: &[u8]) -> AccountId {
        let position = self.0.iter().position(|it| it.user == user).unwrap_or_else(|| {
            self.0.push(Account { user: Bytes::copy_from_slice(user), ..Account::default() });
            self.0.len() - 1
        });
        AccountId(position as u32)
    }

    /// Those of the users that have logged in.
    pub fn iter(&self) -> impl Iterator<Item = &Account> {
        self.0.iter().skip(1)
    }

    /// Returns the counts, for another's [`Accounts::add`], and starts again.
    pub fn take(&mut self) -> Vec<Account> {
        let empty = |it: &Account| Account { user: it.user.clone(), ..Account::default() };
        self.0.iter_mut().map(|it| std::mem::replace(it, empty(it))).collect()
    }

    pub fn add(&mut self, accounts: Vec<Account>) {
        for Account { user, commands, received_bytes, sent_bytes, work, slowed, refused } in
            accounts
        {
            let id = self.open(&user);
            let own = &mut self[id];
            own.commands += commands;
            own.received_bytes += received_bytes;
            own.sent_bytes += sent_bytes;
            own.work += work;
            own.slowed += slowed;
            own.refused += refused;
        }
    }
}

impl Index<AccountId> for Accounts {
    type Output = Account;

    #[inline]
    fn index(&self, id: AccountId) -> &Account {
        &self.0[id.0 as usize]
    }
}

impl IndexMut<AccountId> for Accounts {
    #[inline]
    fn index_mut(&mut self, id: AccountId) -> &mut Account {
        &mut self.0[id.0 as usize]
    }
}
