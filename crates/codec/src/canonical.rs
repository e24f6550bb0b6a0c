//! A hash of what a pickle means, rather than of its bytes.
//!
//! It runs the pickle on a machine whose objects are hashes, in one pass. So it is blind to whether equal
//! objects were one or several, to the order of sets and dicts, and to what cloudpickle notes about the
//! process at hand. A cycle closes on the hash that its first object had so far, and marks that object.
//!
//! A false alarm would deny a reader a good value, so where the two conflict it overlooks a difference:
//! a class that is pickled by value counts only by name, and a function without its globals.

use std::sync::LazyLock;

use tenure_core::Digest;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// `None` if it has an opcode that CPython does not write for protocol 5.
pub fn digest(pickle: &[u8], buffer_hashes: &[u64]) -> Option<Digest> {
    let mut machine = Machine { input: pickle, buffer_hashes, ..Machine::default() };
    loop {
        match machine.bytes(1)?[0] {
            op::STOP => return machine.pop().map(|object| Digest(object.hash)),
            opcode => machine.step(opcode)?,
        }
    }
}

/// As Python's `pickletools` names them.
#[rustfmt::skip]
mod op {
    pub const MARK: u8 = b'(';          pub const STOP: u8 = b'.';            pub const POP: u8 = b'0';
    pub const POP_MARK: u8 = b'1';      pub const NONE: u8 = b'N';            pub const BININT: u8 = b'J';
    pub const BININT1: u8 = b'K';       pub const BININT2: u8 = b'M';         pub const BINFLOAT: u8 = b'G';
    pub const BINBYTES: u8 = b'B';      pub const SHORT_BINBYTES: u8 = b'C';  pub const BINUNICODE: u8 = b'X';
    pub const EMPTY_TUPLE: u8 = b')';   pub const TUPLE: u8 = b't';           pub const EMPTY_LIST: u8 = b']';
    pub const APPEND: u8 = b'a';        pub const APPENDS: u8 = b'e';         pub const EMPTY_DICT: u8 = b'}';
    pub const SETITEM: u8 = b's';       pub const SETITEMS: u8 = b'u';        pub const BINGET: u8 = b'h';
    pub const LONG_BINGET: u8 = b'j';   pub const REDUCE: u8 = b'R';          pub const BUILD: u8 = b'b';
    pub const PROTO: u8 = 0x80;         pub const NEWOBJ: u8 = 0x81;          pub const EXT1: u8 = 0x82;
    pub const EXT2: u8 = 0x83;          pub const EXT4: u8 = 0x84;            pub const TUPLE1: u8 = 0x85;
    pub const TUPLE3: u8 = 0x87;        pub const NEWTRUE: u8 = 0x88;         pub const NEWFALSE: u8 = 0x89;
    pub const LONG1: u8 = 0x8a;         pub const LONG4: u8 = 0x8b;           pub const SHORT_BINUNICODE: u8 = 0x8c;
    pub const BINUNICODE8: u8 = 0x8d;   pub const BINBYTES8: u8 = 0x8e;       pub const EMPTY_SET: u8 = 0x8f;
    pub const ADDITEMS: u8 = 0x90;      pub const FROZENSET: u8 = 0x91;       pub const NEWOBJ_EX: u8 = 0x92;
    pub const STACK_GLOBAL: u8 = 0x93;  pub const MEMOIZE: u8 = 0x94;         pub const FRAME: u8 = 0x95;
    pub const BYTEARRAY8: u8 = 0x96;    pub const NEXT_BUFFER: u8 = 0x97;     pub const READONLY_BUFFER: u8 = 0x98;
}

/// Cloudpickle's makers of classes. All take what names the class first, and later a random tracking id.
static CLASS_MAKERS: LazyLock<[u64; 3]> = LazyLock::new(|| {
    ["_make_skeleton_class", "_make_skeleton_enum", "_make_typevar"]
        .map(|name| mix(mix(op::STACK_GLOBAL.into(), text("cloudpickle.cloudpickle")), text(name)))
});

/// The entries in cloudpickle's state for a function that depend on what else its process has done.
static AMBIENT_KEYS: LazyLock<[u64; 2]> =
    LazyLock::new(|| ["_cloudpickle_submodules", "__globals__"].map(text));

#[derive(Clone, Copy)]
struct Object {
    hash: u64,
    kind: Kind,
    memo_index: Option<u32>,
    /// In the memo: it has been referred to since it last changed. If it changes again, that was a cycle.
    is_recalled: bool,
}

#[derive(Clone, Copy)]
enum Kind {
    Tuple { first_two_hash: u64, first_memo_index: Option<u32> },
    Dict,
    ClassByValue,
    Other,
}

#[derive(Default)]
struct Machine<'a> {
    input: &'a [u8],
    buffer_hashes: &'a [u64],
    stack: Vec<Object>,
    marks: Vec<usize>,
    memo: Vec<Object>,
}

impl<'a> Machine<'a> {
    fn step(&mut self, opcode: u8) -> Option<()> {
        match opcode {
            op::PROTO => self.bytes(1).map(drop),
            op::FRAME => self.bytes(8).map(drop),
            op::READONLY_BUFFER => Some(()),
            op::MARK => {
                self.marks.push(self.stack.len());
                Some(())
            }
            op::POP => self.pop().map(drop),
            op::POP_MARK => self.marks.pop().map(|mark| self.stack.truncate(mark)),
            op::MEMOIZE => self.memoize(),
            op::BINGET => self.recall(1),
            op::LONG_BINGET => self.recall(4),
            op::EMPTY_DICT => self.push(opcode.into(), Kind::Dict),
            op::EMPTY_TUPLE => self.tuple(self.stack.len()),
            op::TUPLE1..=op::TUPLE3 => self.tuple(self.last((opcode - op::TUPLE1 + 1).into())?),
            op::TUPLE => self.marks.pop().and_then(|mark| self.tuple(mark)),
            op::FROZENSET => self.marks.pop().and_then(|mark| self.build(mark, opcode, add)),
            op::STACK_GLOBAL | op::NEWOBJ => self.build(self.last(2)?, opcode, mix),
            op::NEWOBJ_EX => self.build(self.last(3)?, opcode, mix),
            op::REDUCE => self.reduce(),
            op::APPEND | op::BUILD => self.absorb(self.last(1)?, mix),
            op::APPENDS => self.marks.pop().and_then(|mark| self.absorb(mark, mix)),
            op::ADDITEMS => self.marks.pop().and_then(|mark| self.absorb(mark, add)),
            op::SETITEM => self.set_items(self.last(2)?),
            op::SETITEMS => self.marks.pop().and_then(|mark| self.set_items(mark)),
            _ => self.atom(opcode).and_then(|hash| self.push(hash, Kind::Other)),
        }
    }

    fn atom(&mut self, opcode: u8) -> Option<u64> {
        let (tag, len) = match opcode {
            op::NEXT_BUFFER => return self.buffer_hashes.split_off_first().copied(),
            op::NONE | op::NEWTRUE | op::NEWFALSE | op::EMPTY_LIST | op::EMPTY_SET => (opcode, 0),
            op::BININT1 | op::EXT1 => (opcode, 1),
            op::BININT2 | op::EXT2 => (opcode, 2),
            op::BININT | op::EXT4 => (opcode, 4),
            op::BINFLOAT => (opcode, 8),
            op::SHORT_BINUNICODE | op::SHORT_BINBYTES | op::LONG1 => (opcode, self.number(1)?),
            op::BINUNICODE | op::BINBYTES | op::LONG4 => (opcode, self.number(4)?),
            op::BINUNICODE8 | op::BINBYTES8 | op::BYTEARRAY8 => (opcode, self.number(8)?),
            _ => return None,
        };
        Some(xxh3_64_with_seed(self.bytes(len)?, tag.into()))
    }

    fn memoize(&mut self) -> Option<()> {
        let top = self.stack.last_mut()?;
        top.memo_index = Some(self.memo.len().try_into().ok()?);
        self.memo.push(*top);
        Some(())
    }

    fn recall(&mut self, width: usize) -> Option<()> {
        let index = self.number(width)?;
        let object = self.memo.get_mut(index)?;
        self.stack.push(*object);
        object.is_recalled = true;
        Some(())
    }

    fn tuple(&mut self, start: usize) -> Option<()> {
        let items = self.stack.get(start..)?;
        let first_two_hash = items.iter().take(2).fold(0, |hash, item| mix(hash, item.hash));
        let kind =
            Kind::Tuple { first_two_hash, first_memo_index: items.first().and_then(|item| item.memo_index) };
        let hash = self.fold(start, op::TUPLE.into(), mix)?;
        self.push(hash, kind)
    }

    fn reduce(&mut self) -> Option<()> {
        let (arguments, callable) = (self.pop()?, self.pop()?);
        let Kind::Tuple { first_two_hash, first_memo_index } = arguments.kind else { return None };
        if CLASS_MAKERS.contains(&callable.hash) {
            return self.push(mix(callable.hash, first_two_hash), Kind::ClassByValue);
        }
        // `setter(object, state)`, with its result dropped, is how a reducer's state setter is pickled.
        if let Some(&object) = self.stack.last()
            && self.input.first() == Some(&op::POP)
            && first_memo_index.is_some_and(|index| object.memo_index == Some(index))
            && !matches!(object.kind, Kind::ClassByValue)
        {
            self.rehash_top(mix(object.hash, arguments.hash))?;
        }
        self.push(mix(callable.hash, arguments.hash), Kind::Other)
    }

    /// Replaces the objects from `start` on with a new one that is made of them.
    fn build(&mut self, start: usize, opcode: u8, combine: fn(u64, u64) -> u64) -> Option<()> {
        let hash = self.fold(start, opcode.into(), combine)?;
        self.push(hash, Kind::Other)
    }

    /// Moves the objects from `start` on into the one beneath them.
    fn absorb(&mut self, start: usize, combine: fn(u64, u64) -> u64) -> Option<()> {
        let hash = self.fold(start, self.stack.get(start.checked_sub(1)?)?.hash, combine)?;
        self.rehash_top(hash)
    }

    fn set_items(&mut self, start: usize) -> Option<()> {
        let target = *self.stack.get(start.checked_sub(1)?)?;
        // Other mappings, such as `OrderedDict`, may well care about order.
        let combine = if matches!(target.kind, Kind::Dict) { add } else { mix };
        let items = self.stack[start..].chunks_exact(2).filter(|item| !AMBIENT_KEYS.contains(&item[0].hash));
        let hash = items.fold(target.hash, |hash, item| combine(hash, mix(item[0].hash, item[1].hash)));
        self.stack.truncate(start);
        self.rehash_top(hash)
    }

    fn fold(&mut self, start: usize, seed: u64, combine: fn(u64, u64) -> u64) -> Option<u64> {
        let hash = self.stack.get(start..)?.iter().fold(seed, |hash, item| combine(hash, item.hash));
        self.stack.truncate(start);
        Some(hash)
    }

    fn rehash_top(&mut self, hash: u64) -> Option<()> {
        let top = self.stack.last_mut()?;
        top.hash = hash;
        if let Some(index) = top.memo_index {
            let noted = &mut self.memo[index as usize];
            if std::mem::take(&mut noted.is_recalled) {
                top.hash = mix(hash, op::BINGET.into());
            }
            noted.hash = top.hash;
        }
        Some(())
    }

    /// Where the last `count` objects on the stack start.
    fn last(&self, count: usize) -> Option<usize> {
        self.stack.len().checked_sub(count)
    }

    fn push(&mut self, hash: u64, kind: Kind) -> Option<()> {
        self.stack.push(Object { hash, kind, memo_index: None, is_recalled: false });
        Some(())
    }

    fn pop(&mut self) -> Option<Object> {
        self.stack.pop()
    }

    fn number(&mut self, width: usize) -> Option<usize> {
        Some(self.bytes(width)?.iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte)))
    }

    fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.input.split_off(..len)
    }
}

/// Takes in one more item, in a way that depends on their order.
fn mix(hash: u64, item: u64) -> u64 {
    xxh3_64_with_seed(&(u128::from(hash) << 64 | u128::from(item)).to_le_bytes(), 0)
}

/// Takes in one more item, in a way that does not.
fn add(hash: u64, item: u64) -> u64 {
    hash.wrapping_add(mix(0, item))
}

/// The hash of a short string.
fn text(text: &str) -> u64 {
    xxh3_64_with_seed(text.as_bytes(), op::SHORT_BINUNICODE.into())
}
