//! The packs of recipes that nodes have written, and whose recipes are in each.
//!
//! Their format is the core's affair. But a fake call's arguments name it, so they can be searched for.

use rustc_hash::FxHashMap;
use tenure_core::{Blob, Checksum, NodeId, TaskId};

use crate::process::args;
use crate::violation::{Checked, ensure};

#[derive(Default)]
pub struct Packs {
    all: FxHashMap<Checksum, (Blob, Vec<TaskId>)>,
    /// By their arguments, which a task shares with its twins.
    tasks: FxHashMap<[u8; 8], Vec<TaskId>>,
    recipes: FxHashMap<TaskId, Recipe>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Recipe {
    Packed,
    ReadBack,
    Lost,
}

impl Packs {
    pub fn submitted(&mut self, root: TaskId, task: TaskId) {
        self.tasks.entry(args(root)).or_default().push(task);
    }

    /// A recipe that is packed twice was not one task's alone, and so the first pack saved no memory.
    pub fn written(&mut self, node: NodeId, blob: Blob) -> Checked<Checksum> {
        let mut tasks = Vec::new();
        for alike in blob.windows(8).filter_map(|bytes| self.tasks.get(bytes)) {
            let is_packed = |task| self.recipes.get(task).is_some_and(|&it| it != Recipe::ReadBack);
            let &task =
                alike.iter().min_by_key(|&it| (it.owner.node != node, is_packed(it))).expect("it has one");
            tasks.push(task);
            let was = self.recipes.insert(task, Recipe::Packed);
            ensure!(
                matches!(was, None | Some(Recipe::ReadBack)),
                PackedOnce,
                task.first_output(),
                "its recipe is in two packs"
            );
        }
        let checksum = Checksum(xxhash_rust::xxh3::xxh3_64(&blob));
        self.all.insert(checksum, (blob, tasks));
        Ok(checksum)
    }

    pub fn read(&mut self, pack: Checksum) -> Blob {
        self.mark(pack, Recipe::ReadBack);
        self.all[&pack].0.clone()
    }

    pub fn found_rotten(&mut self, pack: Checksum) {
        self.mark(pack, Recipe::Lost);
    }

    pub fn is_lost(&self, task: TaskId) -> bool {
        self.recipes.get(&task) == Some(&Recipe::Lost)
    }

    fn mark(&mut self, pack: Checksum, recipe: Recipe) {
        self.recipes.extend(self.all[&pack].1.iter().map(|&task| (task, recipe)));
    }
}
