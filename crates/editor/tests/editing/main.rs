//! The editor's model, driven as the page drives it, by one person or two.

mod breaking;
mod colleagues;
mod constraints;
mod cutting;
mod desk;
mod dimensions;
mod ends;
mod filter;
mod frames;
mod gestures;
mod history;
mod joints;
mod landing;
mod losses;
mod monkey;
mod namesakes;
mod piping;
mod problems;
mod restoring;
mod scene;
mod slopes;
mod sparing;
mod together;
mod truth;
mod turning;
mod typing;
