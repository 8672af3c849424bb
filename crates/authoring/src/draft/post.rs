//! Requests that make or end a post.

use std::sync::Arc;

use loft_layout::{ERRATUM, Op, Post, Ref, Refusal};

use super::undo::Undo;
use super::{Draft, check_name};

impl Draft<'_> {
    pub(super) fn post(&mut self, name: &str, body: &Arc<str>) -> Result<(), Refusal> {
        self.unpost(name)?;
        let post = Post { name: name.into(), body: body.clone() };
        self.layout.check_room_for(&post)?;
        self.undo.push(Undo::DropPost(self.next_priority(), post.clone().into()));
        self.push(Op::Post(post))
    }

    pub(super) fn unpost(&mut self, name: &str) -> Result<(), Refusal> {
        check_name("a post's name", name)?;
        if name == ERRATUM {
            return Err(Refusal::malformed(format!("a post's name is reserved: {name:?}")));
        }
        for (id, body) in Vec::from_iter(self.layout.posts_named(name).map(|it| (it.id, it.body.into()))) {
            self.undo.push(Undo::RestorePost(id, Post { name: name.into(), body }.into()));
            self.push(Op::Unpost { post: Ref::new(id, self.context.edit), name: name.into() })?;
        }
        Ok(())
    }
}
