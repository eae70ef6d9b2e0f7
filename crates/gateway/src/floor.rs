//! A client's causal past is one number, its floor: the highest order time that it has written or
//! read. Stock clients spread one application over a pool of connections and carry no token, so
//! connections from one address with one name share a floor.

use std::collections::BTreeMap;
use std::net::IpAddr;

use bytes::Bytes;
use wire::Time;

pub type PoolId = usize;

struct Pool {
    key: (IpAddr, Bytes),
    floor: Time,
    members: usize,
}

#[derive(Default)]
pub struct Pools {
    ids: BTreeMap<(IpAddr, Bytes), PoolId>,
    pools: Vec<Pool>,
    unused: Vec<PoolId>,
    /// Of all floors so far. A pool is forgotten with its last connection; the next one starts here.
    pub highest: Time,
}

impl Pools {
    pub fn join(&mut self, address: IpAddr, name: &Bytes) -> PoolId {
        let key = (address, name.clone());
        let id = *self.ids.entry(key.clone()).or_insert_with(|| {
            let pool = Pool { key, floor: 0, members: 0 };
            match self.unused.pop() {
                Some(id) => {
                    self.pools[id] = pool;
                    id
                }
                None => {
                    self.pools.push(pool);
                    self.pools.len() - 1
                }
            }
        });
        self.pools[id].members += 1;
        id
    }

    pub fn leave(&mut self, id: PoolId) {
        let pool = &mut self.pools[id];
        pool.members -= 1;
        if pool.members == 0 {
            self.ids.remove(&pool.key);
            self.unused.push(id);
        }
    }

    pub fn floor(&self, id: PoolId) -> Time {
        self.pools[id].floor
    }

    pub fn raise(&mut self, id: PoolId, time: Time) {
        self.pools[id].floor = self.pools[id].floor.max(time);
        self.highest = self.highest.max(time);
    }
}
