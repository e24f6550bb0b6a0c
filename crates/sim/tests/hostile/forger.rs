//! Hostile values of the types that cross a connection, as the real decoder lets them through.

use std::any::TypeId;
use std::collections::HashMap;
use std::fmt::Debug;
use std::sync::{LazyLock, RwLock};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tenure_schema::{Mutator, Schema};

pub trait Wire: Serialize + DeserializeOwned + Debug + 'static {}
impl<T: Serialize + DeserializeOwned + Debug + 'static> Wire for T {}

#[derive(Clone)]
pub struct Forger(pub Mutator);

impl Forger {
    /// Later forgeries will name the ids in this value.
    pub fn observe<T: Wire>(&mut self, value: &T) {
        self.0.observe(schema::<T>(), &postcard::to_stdvec(value).unwrap());
    }

    pub fn invent<T: Wire>(&mut self) -> Option<T> {
        postcard::from_bytes(&self.0.invent(schema::<T>())).ok()
    }

    pub fn mutate<T: Wire>(&mut self, value: &T) -> Option<T> {
        let mut bytes = postcard::to_stdvec(value).unwrap();
        for _ in 0..self.0.rng.u8(1..=2) {
            bytes = self.0.mutate(schema::<T>(), &bytes);
        }
        postcard::from_bytes(&bytes).ok()
    }
}

fn schema<T: Wire>() -> &'static Schema {
    static KNOWN: LazyLock<RwLock<HashMap<TypeId, &Schema>>> = LazyLock::new(RwLock::default);
    let known = KNOWN.read().unwrap().get(&TypeId::of::<T>()).copied();
    let trace = || &*Box::leak(Box::new(Schema::of::<T>()));
    known.unwrap_or_else(|| *KNOWN.write().unwrap().entry(TypeId::of::<T>()).or_insert_with(trace))
}
